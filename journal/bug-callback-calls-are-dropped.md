# Calls in callbacks are not recorded (partly open)

**Found by** a tester of the clients (a model) that had not written the code.

**How it showed.** An `MPI_Allreduce` in a callback that `MPI_Comm_free` ran was not in the trace. Trimming a stall of 300 ms before it gave nothing back, and the health report said that nothing bore on the answers.

**Cause.** Every call within another was taken for MPI's own, or a profiling tool's.

**What was done** (`recorder/src/callbacks.rs`). The health report counts the program's calls within any other as not modelled, so the answers warn. The instruction that a call returns to says whose it is.
A direct call is the program's unless its library has or needs MPI's profiling names. One through a pointer, as when a callback ends with a jump, is unless it goes to a layer below a tool, or comes within a file call.
Where attributes' callbacks run, every post that enters the same library as the outer call counts.

**Cost.** A look-up in a table for each call within another, also a tool's. It was not timed.

**Tests.** `record::callbacks` in `crates/cli`.

## Open

Such calls still have no dependencies. They were recorded for a while, within `MPI_Comm_free` and the calls that end requests, to which MPICH puts a callback off on some ranks alone. That gave the 300 ms back.
It was undone when a tester (a model) that had not written it showed four new bugs:

| Showed as | Cause |
|---|---|
| A job hung whose timer's handler tests a request | The handler's call took the lock that the interrupted one held |
| A good job had "a cycle", and no trace | A message was sent in a callback of `MPI_Comm_dup`, and received in one of `MPI_Comm_free` |
| A good job was "cut off" | A communicator that was made in the first kind of callback had the handle of a freed one |
| Trimming a stall of 1 s gave nothing back | A wait was cut in two at a callback that only freed a request |

So all callbacks must be recorded, or none. But an outer call that has posted something and waited cannot be cut at its callback without turning a true wait into a fixed cost.

**Expected failure.** `tests/known_issues/cluster/callback-calls-are-dropped.py`.
