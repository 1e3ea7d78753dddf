# Naps between the tests of a write did not follow `--slow-io`

**Found by** the project's own journal, and shown on a real job by a model that had not written the code.

**Showed as** +0.5% a step from `--slow-io by=100%`, with no range, for a job that spent over half of each step in `MPI_Test` and `usleep` until its write had ended.

**Cause.** Only the tests are file calls. The pauses between them are compute.

**Fix.** A loop that naps until its write ends gives the same rows as work with tests in it, within which the write ends. So the recorder and the readers of tables and OTF2 add those pauses up (`trace/src/file_waits.rs`).
The health report and each what-if name both readings, and the range of `--slow-io` holds both. The figure is still that of work. Tests that end in a wait [have a range of their own](tests-before-a-wait-hide-slow-io.md).

**Not taken.** The recorder could take a pause in which the thread slept for a part of the call. But a sleep may be work on a device, or for another file.

**Cost.** A field in the graph's plan. The agent makes one more test for each call that it follows by itself. Not timed. A stored trace must be recorded or imported again.

**Tests.** `combined::the_range_of_slow_io_holds_whether_the_pauses_between_tests_of_a_write_are_naps_or_work`, and for the recorder `record::files`, in `crates/cli`. OTF2's count has none, and Paraver has no count.
