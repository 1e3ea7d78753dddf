# `why` named ranks that cost nothing

**Found by** a tester (a model) that had not written the code. In `generate solver --ranks 256 --steps 20 --seed 2`, ordinary steps said that ranks 0..15 "are slow, or they have more to do". Halving all their work gains under 10 us of the job's 171 ms. In a recording of MITgcm on one node, ordinary steps said that the network was slow.

**Cause.** Both remarks are *doubts*, which were measured and never priced. Ranks 0..15 do take 2% longer than their like, but other ranks are as late. The second doubt had one sentence for all messages.

**Fix.** A doubt about the slowest ranks stays only if a replay without their excess shortens the steps in question by 0.5%. That holds for `stalls` and `diagnose` too.
On one node, the doubt about messages says that they were slower within the node, and names no network. Its time, about 2% of those steps, is as measured.

**Failed attempt.** The ranks' compute on the step's critical path bounds their cost without a replay. But in that job they are on the path, only just. The bound now only spares the replay where it is too small.

**Cost.** An answer that would have had that doubt replays the segments that hold its steps, once. In a job without global collectives that is the whole run. No other answer pays anything.

**Test.** `doubts::ranks_that_cost_nothing_are_no_doubt` in `crates/blame`.
