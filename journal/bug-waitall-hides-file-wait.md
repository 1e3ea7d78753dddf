# A wait for a file and a message together was communication

**Found by** a tester of the clients and connectors (a model) that had not written the code.

**Showed as** 0 ms a step for 10 from `--slow-io by=100%`, and 15 for 0 from `--slow-comm`, where one `MPI_Waitall` ended a write and an exchange of 8 bytes.

**Cause.** Every reader took a wait for a file call only if it ended nothing else.

**Fix.** One rule, in `trace/src/file_waits.rs`, serves tables, OTF2 and the recorder. With messages of up to 16 KiB in all, the wait is a file call
that keeps their edges, so a late sender still holds it up. The fit's messages leave it out. With more it stays communication.
The health report and each what-if give both readings. So they do for Paraver, and OTF2 without records of I/O, which do not show that a wait ended a file request.

**Still open.** No trace says which request ended last, and the figure is that of one reading, with no range.
- With large messages, or from those tracers, a file's time still follows `--slow-comm`. An exported table loses that count.
- A network of 100 µs gives the same rows as a file that takes 100 µs, if every wait also ends a file request. The time is now the file's, and was the network's.
  With plain waits in every other step it stays the network's.

**Cost.** The agent makes no template of an exchange with such a wait. Not measured.

**Tests.** `a_wait_for_a_file_and_messages_is_the_files_unless_they_are_large` for tables, and the other two named `a_wait_for_a_file_and_…` for OTF2 and the recorder. Paraver's count has none.
