# A stall had no origin when a worker thread polled for the halo (fixed)

**Found by** a tester (a model) that had not written the code.

**It showed** with `omp single` around an exchange that polls with `MPI_Testall`. The other ranks' polling was compute. From OTF2 a wrong rank was blamed.

**Cause.** The empty polls of any thread but the first were left out, so that a listener could not take the rank's time.

**Fix.** [Polls count if they lead to something](../threads-on-one-line.md#polls), on any thread.

**Tests.** `record::time::a_worker_threads_polls_for_the_halo_are_the_ranks_wait`, `otf2::a_workers_polls_are_the_ranks_wait_and_a_listeners_receive_is_not`, and `waits` in `crates/timeline`.
