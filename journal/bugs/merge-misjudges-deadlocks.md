# `--merge` misjudged deadlocks

**Found by** the model that wrote `--merge`, and by the judge.

**A deadlock was predicted as a job that runs.** Two ranks send each other 8 KB with `MPI_Send`, and then receive. Merged by eight, each message has 64 KB, and the trace shows that a send of 32 KB waits for its receive.
Both ranks would wait in their sends for ever, but `run` gave a total.

**Cause.** A merged message that outgrew the eager limit paid for a handshake, but its sender got no edge from the receive's post. The check for circles sees only edges.

**Fix.** The receiver now [replies](../../crates/sim/src/reshape/handshake.rs) with that edge. The fit keeps the least and the most that the eager limit may be, and each end of the range goes by one of them.
A circle that needs only the sure edges is refused. One that needs a doubtful edge has two truths, a library that buffers the message and one that does not. The run then gives the figures of the first, and a note with the circle of the second.
The same holds for a circle through the edges that only an end of the range has, which used to refuse the whole run.

An eager send may end a window before its receive does, so the sender's call is held over until its message has been matched.
The graph does not say which of an exchange's requests a message completes. The sender waits for the first `MPI_Irecv` of the receiver's exchange, which invents no circle, and can miss one that needs a later request.

**Still open,** as a second reader (a model) showed. Both ranks post a small `MPI_Irecv`, send 8 KB, and then post the receive for that. Merged by eight they would deadlock, but `run` predicts a gain of 0.7% with no note.
Without the first receive it is refused. The trace tells the two apart, so these are not two truths. The graph must say which post a message was matched with.
An edge from the exchange's last post would warn of every ring that posts and sends side by side. The expected failure is `tests/known_issues/explanations/merge-misjudges-deadlocks.py`.

**The refusal of the judge's program 8143 was right.** Rank 3 makes seven exchanges a step, and rank 0 six, so their groups of three fall apart. The judge had counted a seventh for rank 0: a wait for no requests, which makes no call. It now counts only exchanges that have calls.

**Tests.** `changes::a_merge_that_takes_blocking_sends_past_the_eager_limit_deadlocks` and `changes::a_merge_that_runs_is_not_refused` in `crates/cli`.
