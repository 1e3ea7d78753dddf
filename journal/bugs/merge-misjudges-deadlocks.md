# `--merge` misjudges deadlocks

**Found by** the model that wrote `--merge`, and by the judge.

**A deadlock was predicted as a job that runs.** Two ranks send each other 8 KB with `MPI_Send`, and then receive. Merged by eight, each message has 64 KB, and the trace shows that a send of 32 KB waits for its receive.
Both ranks would wait in their sends for ever, but `run` gave a total.

**Cause.** A merged message that outgrew the eager limit paid for a handshake, but its sender got no edge from the receive's post. The check for circles sees only edges.

**Fix.** The receiver now [replies](../../crates/sim/src/reshape/handshake.rs) with that edge. The fit keeps the least and the most that the eager limit may be, and each end of the range goes by one of them.
A circle that needs only the sure edges is refused. One that needs a doubtful edge has two truths, a library that buffers the message and one that does not. The run then gives the figures of the first, and a note with the circle of the second.
The same holds for a circle through the edges that only an end of the range has, which used to refuse the whole run.

An eager send may end a window before its receive does, so the sender's call is held over until its message has been matched.

**Reopened** by a second reader (a model). The sender waited for the first `MPI_Irecv` of the receiver's exchange. So a rank that posts a small receive, sends 8 KB and then posts the receive for that was said to run.

**Second fix.** The cause was that a tile did not say which request a wait completes. Each action now has the number of transfers that it opens, and each wait or test a list of those that it completes, counted back.
[The edit](../../crates/sim/src/reshape/requests.rs) follows them, so both ends of a handshake are the true calls.

| Option | |
|---|---|
| An edge from the exchange's last post | Would refuse every ring that posts and sends side by side |
| A field in each message's link | A halo would have a link for each neighbour, which the engine pays for. An eager send has no edge, and so no link |
| An edge from each request's post | Turns waits for eager sends into rows of every program |
| **A table of lists in the detail** | A loop has a few, and programs are as they were. Kept |

A generator of programs that post in any order (`ripplecast-judge merges`) then showed more of the kind:

- A test that completed only an eager send had no edge, and was taken to have failed. Exchanges were miscounted, and merges that run were refused.
- Under a real MPI, a local call such as `MPI_Send_init` or `MPI_Pack` parted an exchange in two, with the same effect. It now counts as compute.
- The wait for postponed messages came before a barrier or compute that lies between an exchange's posts and its waits. It now follows the last receive.
- With several messages from one peer, the bytes joined whichever was completed first. The handshake is now sure only for a message that outgrows the limit by its own counterparts. If only the sum of all does, the run has a note.

| Programs | Deadlock, and refused | Deadlock, and not refused | Run, and refused | Run, with a note | Run |
|---|---|---|---|---|---|
| 2000..2199, before | 16 | 15 | 5 | 4 | 160 |
| The same, after | 31 | 0 | 0 | 14 | 155 |
| 1000..1039 under Open MPI and MPICH, after | 4 | 0 | 0 | 1 | 35 |

A real job counts as deadlocked if it has not ended in 10 s. Seeds 0..199, and 1000 under Open MPI, guided the fix.

**Reopened again** by another reader (a model), with seven programs on three ranks under Open MPI. Each was recorded with messages of up to 200 bytes, and then really run with 32 of them merged.

| Program | Really | `--merge` on the recording |
|---|---|---|
| A ring of `MPI_Send` and `MPI_Recv` | Deadlocks | **A gain, with no note** |
| Two `MPI_Send` to one peer, which receives the second first | Deadlocks | **The same** |
| That, with a second message of one byte | Deadlocks | **The same** |
| That, with a first message of one byte | Runs | A gain |
| An `MPI_Startall` of two sends. The second is waited for, and received, after a barrier | Runs | **Refused as a deadlock** |
| That, with two `MPI_Start` | Runs | A gain |
| That `MPI_Startall`, with both waits before the barrier | Deadlocks | Refused |

- **Without marks, the recorder calls the time between two calls in `halo` `before halo`.** That is not a selected region, so 30 ns of it part each blocking call from the next, and `every` counts calls.
  With that region renamed in an export, all of the first four are judged rightly. The judge's programs mark their regions.
  Joining over every `before halo` would also join over the step's work, which has that name too, and an edit does not see lengths.
- **A reply names a send by its call,** so the sends of one `MPI_Startall` share a stand-in. Each needs its own.
- One table was also refused falsely with two `MPI_Isend`, when the wait after the barrier lasted as long as the receive. That was not traced. Requests that stay open over more than two groups were not tried.

**Third fix.** The build now says which `before halo` blocks lie [within an exchange](../exchanges.md). A tile still does not say which of one call's sends a wait completes, so only the last of those waits is sure to need the replies.
The high end has them in the first, and a circle there gives a note. A merged send is followed until it completes, however many groups later. The table with two `MPI_Isend` was not kept, and so not tried again.
`changes::so_does_one_whose_work_and_pauses_the_recorder_names_alike` and `exchanges::the_sends_of_one_startall_may_be_waited_for_apart` show the first two.

**The refusal of the judge's program 8143 was right.** Rank 3 makes seven exchanges a step, and rank 0 six, so their groups of three fall apart. The judge had counted a seventh for rank 0: a wait for no requests, which makes no call. It now counts only exchanges that have calls.

**Tests.** `changes::a_merge_is_refused_exactly_if_the_merged_program_deadlocks`, `changes::a_merge_that_takes_blocking_sends_past_the_eager_limit_deadlocks` and `changes::a_merge_that_runs_is_not_refused` in `crates/cli`.
