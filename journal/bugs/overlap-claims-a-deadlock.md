# An overlap claims a deadlock

**Found by** a developer (a model), who compared releases on a recording of LAMMPS. `--overlap` of all its calls "would deadlock" between a broadcast and `MPI_Cart_create`. 0.7.0 gave a prediction.

**Cause.** A started transfer [needs its partner's next call](progress-is-assumed.md) that drives the library. Calls that make communicators were not among those, though they block. So the broadcast waited for a call that came after one that waited for its receiver.

**Fix.** A named call with transfers drives the library, and so does any call that has an edge. It costs nothing.

**Test.** `exchanges::an_overlapped_collective_moves_in_a_call_that_makes_a_communicator` in `crates/cli`.
