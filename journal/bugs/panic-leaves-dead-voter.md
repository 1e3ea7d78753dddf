# A panic left a dead voter that looked healthy

**Found by** a tester of disks (a model) that had not written the code.

**How it showed.** A passing limit on threads ended the control task and the log's writer. The process stayed, and one more
server down blocked every write.

**Cause.** Tokio panics if its pool is empty and no thread can be made, and nobody waited for those tasks.

**Fix.** The control plane's pool keeps its threads, so the limit only delays a write. A panic in any task that a server
cannot do without ends the server with an error.

**Test.** `reach::a_server_ends_if_a_task_that_it_needs_panics` in `crates/control`.

**Cost.** A few idle threads.
