# Threads' receives were swapped, or made a cycle

**Found by** a tester of the recorder (a model) that had not written the code.

**How it showed.** Valid jobs were refused as cycles: a pool of threads on one tag, by `MPI_Recv` or `MPI_Mprobe`, and an `MPI_Sendrecv` that lasted 4 s.

**Cause.** A call is known only at its end, and its posts were then put before the first held event that ended after its start. That was ahead of
an earlier receive's own post, too late if those events were saved, and too early for a matched probe.

**Fix.** Under `MPI_THREAD_MULTIPLE` the library also writes when a call begins. If the agent has to save events from after that, it
reserves a chunk of one event there, and fills it at the call's end. The spool has an empty stand-in for it, in case the agent dies. An event that began
first keeps its posts first. A background thread's matched probe counts at its end. Start times cannot order posts that race, since a thread can be held up
anywhere. So receives, or synchronous sends, with one source and tag keep their times and take them in the order of their ends. None then waits for its own reply.

**Failed attempt.** Delaying a receive behind those that had ended passed the testers' scripts. But 15 of 42 harder jobs were still refused:
three threads with wildcards, synchronous sends, or a mix of blocking and non-blocking receives.

**Not taken.** Holding events until the call ends has no bound for a thread that listens all through the job. Reading a call's sizes before
MPI has checked them could change how a faulty call fails.

**Synchronous sends** need two orders at once: that of the receives' ends, and that of their posts, which for a matched probe is its `MPI_Mrecv`.
Neither rank knows enough to choose both. So in a trace whose calls overlapped, the graph takes such a send like a large one: if it ends before
the post that it is paired with, the edge is dropped and counted. Jobs of 24,000 messages lost 0 to 11 edges.

**A race that is settled late.** Two threads may race to post, and get their messages after the agent has saved that moment: a second or 32,768 events on.
A blocking receive that ends after a later rival now leaves its reserved chunk, and is posted among the events that are still held.

**An `MPI_Irecv`** is saved before its end is known. So a receive that ends now marks the open requests that are ahead of it and may have been posted
later. When such a request ends with the same source and tag, its post is cancelled and made again behind that receive. It marks those that it passes in turn.
One thread that waits in another order than it posts marks none. This also covers a wildcard that races a narrower request, which made a cycle
however soon they ended, and a thread that stands still before it writes that it began.

**Cancels** made cycles in [another way](threads-cancel-makes-cycle.md).

**Test.** `record::tools::a_receive_that_was_overtaken_seconds_ago_makes_no_cycle` and the two after it; `meaning::a_synchronous_send_that_threads_raced_for_closes_no_cycle` in `crates/graph`; the synchronous sends, the pools and the lasting call of `record::threads`; `races`, which holds threads up at random, and
 `a_reserved_chunk_leaves_no_gap_if_its_agent_dies` in `crates/agent`.

**Cost.** Two more words in the ring for each call that posts, in such jobs. An export shows a request that was posted again as cancelled and new. The spool's version is 2, which earlier releases do not read.
