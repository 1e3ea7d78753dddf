# Threads' receives were swapped, or made a cycle

**Found by** a tester of the recorder (a model) that had not written the code.

**How it showed.** Valid jobs were refused as cycles: a pool of threads on one tag, by `MPI_Recv` or `MPI_Mprobe`, and an `MPI_Sendrecv` that lasted 4 s.

**Cause.** A call is known only at its end, and its posts were then put before the first held event that ended after its start. That was ahead of
an earlier receive's own post, too late if those events were saved, and too early for a matched probe.

**Fix.** Under `MPI_THREAD_MULTIPLE` the library also writes when a call begins. If the agent has to save events from after that, it
reserves a chunk of one event there, and fills it at the call's end. The spool has an empty stand-in for it, in case the agent dies. An event that began
first keeps its posts first. A background thread's matched probe counts at its end. Start times cannot order two receives that race, so of those with one
source and tag the first to end has the first message, which cannot depend on that receive's own reply.

**Not taken.** Holding events until the call ends has no bound for a thread that listens all through the job. Reading a call's sizes before
MPI has checked them could change how a faulty call fails.

**Left.** Sends are in the order of their starts. Two threads that race with synchronous sends on one tag, or a blocking receive that races with
another thread's `MPI_Irecv` on one tag, can still be put in the wrong order.

**Test.** The pools and the lasting call of `record::threads`, and `a_reserved_chunk_leaves_no_gap_if_its_agent_dies` in `crates/agent`.

**Cost.** Two more words in the ring for each call that posts, in such jobs. The spool's version is 2, which earlier releases do not read.
