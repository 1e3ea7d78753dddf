# A cancelled receive's wait ended another thread's request

**Found by** a tester of the recorder (a model) that had not written the code. 0.3.0 had it too.

**How it showed.** Three threads each posted an `MPI_Irecv`, cancelled it, waited and tried again. The job was refused as a cycle, or lost receives.

**Cause.** A cancel that succeeds ends its request in the trace, and the wait ended that handle again. MPI gives a handle out anew before the call that
freed it is recorded, so the second end could take the handle's next request, or its last one.

**Fix.** Under `MPI_THREAD_MULTIPLE`, a request that ends while the program keeps its handle leaves a stand-in, which the next end takes.
`MPI_Request_get_status` had the same mistake, as had a wait or free of an inactive persistent request. And one thread's cancel of what
another waits for may now be recorded after that wait.

**Not taken.** Only sparing requests that were made after the wait began. That leaves the handle's last request open to it.

**Tests.** `reuse` in `crates/agent`.

**Cost.** In such jobs, one more hash look-up for each request that ends, which was not measured.
