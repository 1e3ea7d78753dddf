# Calls in an attribute's callback are not recorded (partly open)

**Found by** a tester of the clients (a model) that had not written the code.

**How it showed.** An `MPI_Allreduce` in a callback that `MPI_Comm_free` ran was not in the trace. Trimming a stall of 300 ms before it gave nothing back, and the health report said that nothing bore on the answers.

**Cause.** Every call within another was taken for MPI's own, or a profiling tool's.

**What was done.** Within a call that makes or frees a communicator, or frees a window, a call that posts something and enters the same library as the outer one is the program's. The health report counts those as not modelled.

**Cost.** One record for each. It was not timed.

**Test.** `record::callbacks` in `crates/cli`.

## Open

Such calls still have no dependencies. Recording them was not tried. MPI may put a callback off until a later call frees the last reference, on some ranks alone.
A collective that only the others record would shift all later ones, so every callback has to be known for one, whichever call runs it. Those that other calls run, such as error handlers, are not counted either.

**Expected failure.** `tests/known_issues/cluster/callback-calls-are-dropped.py`.
