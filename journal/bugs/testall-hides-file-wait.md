# A loop of tests for a file and messages was communication, with no word of doubt

**Found by** a tester of the clients and connectors (a model) that had not written the code.

**Showed as** +0.09% from `--slow-io by=100%` for a job that polled a write and two halos with `MPI_Testall`. With `MPI_Waitall` it was +88%.

**Cause.** [The rule for such waits](waitall-hides-file-wait.md) passed over tests.

**Fix.** The loop stays communication. The health report and each what-if give both readings, and the range holds both.
A table's loop counts from its first test. The recorder's and OTF2's count from the last other call, which can only widen the range.

**Test.** `combined::the_range_holds_that_a_write_hides_a_later_sender_and_that_a_loop_of_tests_is_for_the_write` in `crates/cli`.

**Cost.** Not measured.
