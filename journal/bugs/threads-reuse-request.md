# Messages vanished when threads freed requests

**Found by** a tester of the recorder (a model) that had not written the code.

**How it showed.** Two threads that made and freed persistent requests lost messages from the trace, or had it refused.

**Cause.** `MPI_Request_free` was recorded after it returned, by when another thread could have been given the handle. The agent then forgot the new request.

**Fix.** It is recorded before it is made. Freeing a window or a file had the same race, so the object goes by a number of the thread's own while it is closed.

**Test.** `record::threads::a_freed_requests_handle_may_be_used_again_at_once`.

**Cost.** The time of `MPI_Request_free` counts as compute, and a failure of it is not counted.
