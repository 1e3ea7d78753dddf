# A library's default habits were assumed where it did not have them

**Found by** a tester of the graph's changes (a model) that had not written the code. It came with the fixes of [progress-outside-mpi](progress-outside-mpi.md) and
[large-collective-holds-nobody](large-collective-holds-nobody.md), and was never released.

**How it showed.** Delays of 1,000 ms that the real program hid were predicted to cost 400 to 1,000 ms: under MPICH's progress thread, over Open MPI's TCP on one node,
in an MPICH reduce with the program's own operation, and when Open MPI sent 1 kB to a rank that was waiting for a delayed one. A balanced recording refutes none of these defaults.

**Cause.** The defaults went by the library's name alone. And Open MPI's 256 bytes were used as a limit for the rendezvous, though up to about 4 kB a send only needs its receiver to be in MPI.

**Fix.** The recorder counts the ranks with either setting, and large reduces with an operation of the program's own. The graph then leaves that default out, and goes by what the trace shows.
Under Open MPI the limit on a node is 4,040 bytes once a sampled message of such a size is received within 50 µs of the rank's last wait.

All four cases now predict 0 ms, for -2 to 3 measured on a busy machine.

**Not taken.** An edge to whichever call the receiver is in. That call changes with the delay, and a graph's edges are fixed.

**Left.** Settings are read from the environment, which has `--mca` options too, but not those of files. Each choice holds for the whole trace, so where one is made, true holds of that kind
are missed as in 0.3.0 unless the recording shows them.

**Tests.** In `habits` of `crates/graph`: `a_default_is_left_out_where_the_recorder_noted_another_setup` and `open_mpi_takes_a_middling_message_while_it_waits_for_another`.
`record::calls::what_changes_a_librarys_habits_is_noted`, and `setup` in `crates/agent`.

**Cost.** Such recordings have one more line in their health report.
