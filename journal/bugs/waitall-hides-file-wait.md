# A wait for a file and a message together was communication

**Found by** a tester of the clients and connectors (a model) that had not written the code.

**Showed as** 0 ms a step for 10 from `--slow-io by=100%`, and 15 for 0 from `--slow-comm`, where one `MPI_Waitall` ended a write and an exchange of 8 bytes.

**Cause.** Every reader took a wait for a file call only if it ended nothing else.

**Fix.** One rule, in `trace/src/file_waits.rs`, serves tables, OTF2 and the recorder. With messages of up to 16 KiB in all, the wait is a file call
that keeps their edges, so a late sender still holds it up. The fit's messages leave it out. With more it stays communication.
The health report and each what-if give both readings. So they do for Paraver, and OTF2 without records of I/O, which do not show that a wait ended a file request.

**Two truths.** No trace says which request ended last: a file of 10 ms beside a message of 8, and the other way round, give the same rows. The figure is that of one reading, and the range now holds both.
The readers add up the time of all such waits. The range reaches from the figure by that time either way, times the distance between the factors of files and messages (`sim/src/unsure_waits.rs`).
It stops at what the scenario can do at all, so slower files never give a shorter run.

**Cost.** The sum is over all ranks, since ranks may wait in turn, and at most the run's length. So for many ranks that wait side by side the range is far wider than it need be.
A sum for each window would be narrower, but chunks do not mark the waits that stay communication. For the same reason, a table that is exported and imported again has lost them, as it has every counter.
The agent makes no template of an exchange with such a wait. No time was measured.

**Tests.** `combined::the_range_holds_whether_a_wait_for_both_...` builds the twins. `a_wait_for_a_file_and_messages_is_the_files_unless_they_are_large` has the figures for tables,
and the other two named `a_wait_for_a_file_and_…` those for OTF2 and the recorder. Paraver's count has none.
