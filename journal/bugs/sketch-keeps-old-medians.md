# `why` judged a what-if against the recording's medians

**Found by** a tester (a model) that had not written the code. With 9 of 16 nodes 30% slow, a what-if mended two. `why` then called a step healthy in which 28 of 64 ranks were 30% over the median. 0.6.0 was right. **It is fixed.**

**Cause.** A [sketch](../sketched-tables.md) took the medians for unchanged if an eighth of the peers or fewer changed. Where about half of the ranks are slow, one rank can move the median all the way.

**Fix.** The pass that finds a median has the whole histogram, so it now also stores how many cells can change, by whatever, while the median stays within 1% of itself. A sketch is used only if every median that a change can reach is that firm, or is too small to give an entry. Otherwise the run gets its own table.

| Option | Why not, or why |
|---|---|
| Read the true medians of the step that is asked about, and fall back if they differ | A delay can begin in an earlier step, whose medians nobody has read. Not built |
| Bound the move by the quartiles | They do not tell a wide, smooth load from two clusters, so `hotspot` would always fall back. Not built |
| No sketches for small runs | It would hide the bug where it is easy to test, and keep it at full size. Not built |
| **Store each median's firmness** | It is a proof for the medians, and takes one small number for each |

**Cost.** A table's medians have 12 figures for 11. A what-if of a few ranks whose medians are not firm reads the whole run for its first `why`, as in 0.6.0. Slow-downs of all ranks, jitter and networks are not affected.

**Left.** A sketch still keeps the recording's scatters and quartiles, so it may lack an entry that only just counts.

**Test.** `sketches::a_few_ranks_that_move_the_median_get_the_answer_of_the_runs_own_table` in `crates/blame`.
