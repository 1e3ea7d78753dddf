# A pipeline gives a false deadlock

**Found by** a tester (a model) that had not written the code.

**Seen.** A pipeline's first rank calls only `MPI_Isend`, with work between, and waits for all at the step's end. `--merge every=2` "would deadlock", where 545 ms would become 503. 0.7.0 did the same.

**Cause.** Posts with work between them are one exchange until the rank has received or waited, since that work may be packing. So the first rank has one exchange a step, and the others four.

**Fix.** The sender's calls do not tell a pipeline from a halo that packs between its sends, but the receiver's do. The survey now [tries another reading](../exchanges.md#readings) where the two ends of a message fall into different groups.

**Cost.** Such a job is counted and edited once more. If its receivers too post a whole step's receives first, both ends agree on one exchange a step, and that reading stays.

**The same kind.** LAMMPS leaves out empty messages. At the edge of its atoms, one rank calls `MPI_Irecv`, `MPI_Wait` and `MPI_Send`, which was two exchanges, and its peer `MPI_Send`, `MPI_Irecv` and `MPI_Wait`, which was one. A last reading lets an exchange go on after its wait.

**Tests.** `exchanges::a_producer_may_wait_for_all_its_sends_last` and `a_halo_may_leave_out_its_empty_messages` in `crates/cli`.

The prediction is 523 ms. The tester's 503 is for a program that also sends before it receives. With the recorded order, that executor gives 523 too. A second reader (a model) got both figures with it.
