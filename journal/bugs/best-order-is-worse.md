# `--place order=best` could be slower than the recording

**Found by** a tester (a model) that had not written the code. A pencil decomposition has large all-to-alls in its columns, and each column has a node. The "best" order breaks them up, and its own prediction is 31% slower than the recording. With a row on each node, `order=cyclic` gains 22%, and `best` and `advise` find nothing. The predicted times themselves are not in doubt.

**Cause.** `sim/src/reshape/search.rs` counted only messages and collectives of two members.

**Fix.** A member's time in the collectives of a communicator now ties it to the others: to the next four, and then to those at twice the distance each, so that a large one has no square of pairs.
No sum knows which transfers work hides. So the survey also replays the order that it found, and keeps the one it began with unless the new one is quicker. The run says so.

**A regression**, found by a tester (a model): where work hid the collectives, the search followed them, and lost the 17% that the order for messages alone had gained. That order is now replayed too.

**Not built.** Deciding after the run would be exact at any size, but would publish two runs for one request. Past 50 million events the trial has only a stretch from the middle, so a job whose phases differ can still get a slower order.

**Cost.** One more question in the survey: two replays of up to 50 million events on one thread of one server, which reads those windows' programs from their holders. Each further order that is tried or taken surveys the graph again.
On 2.2 million events, with development builds on a busy machine, it took 0.8 s of CPU, from 0.4, with the fit of routes. At about a byte an event, read twice, the prediction for 300 machines is up to 4 s more.

**Tests.** `orders::` in `crates/cli`.
