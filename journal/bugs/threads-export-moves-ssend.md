# The export of a threaded recording came back with other times, or as a cycle (fixed)

**Found by** a tester of the clients (a model) that had not written the code.

**Showed as** 53 to 958 moved calls, or a refusal for a cycle, on importing the CSV export of a clean recording. Two threads on each of two ranks
used `MPI_Ssend` on one tag.

**Cause.** No trace shows which thread had which message, so the build may drop a synchronous send's edge if the recorder counted
overlapping calls. A table had no place for that count, and the edge was taken as certain.

**Fix.** The first row of such an export has the item `overlaps=N`, from which import restores the count. Like `continued`, it needs no further
column or comment line. Some steps of a run carry the count of the whole. A table that is cut by hand must keep the item.

**What else a recording tells the build**, by reading its uses of the header and the notes:

| Not in a table | Effect on import |
|---|---|
| The library, its three settings, a reordered world | Only edges whose cause came in time. Times stay, but waits and predictions may differ, as `docs/formats.md` now says |
| Clock comparisons | The exported times already have them. The report may add `clocks_unchecked` |
| Defects of the recording, and `--partial` | The export has what was kept. Missing ranks need `--partial` again |

**Test.** `exports::a_table_says_that_threads_raced_and_so_keeps_its_times`, which is refused for a cycle without the fix. The finder's program
came back unmoved in two series of eight recordings. So did 12 other threaded programs with synchronous sends, with the same rows, and three what-ifs of each.

**Cost.** Earlier releases do not know the item.
