# Calls in callbacks were not recorded (partly open)

**Found by** a tester of the clients (a model) that had not written the code.

**How it showed.** An `MPI_Allreduce` in a callback that `MPI_Comm_free` ran was not in the trace. Trimming a stall of 300 ms before it gave nothing back, and the health report said that nothing bore on the answers.

**Cause.** Every call within another was taken for MPI's own, or a profiling tool's.

**Fix** (`recorder/src/callbacks.rs`). The instruction that a call returns to says whose it is. A direct call is the program's unless its library has or needs MPI's profiling names.
One through a pointer, as when a callback ends with a jump, is the program's unless it goes to a layer below a tool, or comes within a file call.

Such calls are recorded within `MPI_Comm_free`, and within the calls that end requests, to which MPICH puts a callback off on some ranks alone. The outer call then starts when the callback's last has ended.
What a wait or test took before that is marked as not modelled. The agent keeps the last 32 freed communicators, since the callback may use its own.
Within any other call, they are counted as not modelled.

**Cost.** A wait makes a few more loads. A call within another looks its caller up in a table, so a profiling tool's calls do too. Neither was timed.

**Tests.** `record::callbacks` in `crates/cli`, in C with and without tail calls, and in Fortran. They replace the test of the count alone.

## Open

Calls in the callbacks of `MPI_Comm_dup`, `MPI_Win_free` and failed sends, receives and collectives are only counted. Those calls have posted something and may have waited before the callback,
so cutting them in two would turn a true wait into a fixed cost. The first two still wait for their members, which covers a collective among those.
If MPICH puts a callback off to such a call on some ranks alone, those lack a collective that the others have. That is counted too.

**Expected failure.** `tests/known_issues/cluster/callback-calls-are-dropped.py`.
