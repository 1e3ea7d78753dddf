# `cluster status` advised deleting a sound trace

**Found by** a tester of the store (a model) that had not written the code. It came with the fix of [healthy-after-lost-chunks](healthy-after-lost-chunks.md), and was never released.

**How it showed.** A fifth server joins four sound ones that hold hundreds of small traces, while status is polled. Now and then status named a trace as lost on every server, until a later count withdrew it.

**Cause.** Servers look at their packs at different moments. A group that reached its new first holder after that one had looked, but before the others compared with it, was neither counted nor seen as uneven.
The second count confirmed nothing: its result was kept, whatever the first had said.

**Fix.** A trace is named only if two counts in a row, at one epoch, both found its holders even. By the end of the first, each first holder has all that any server has. It keeps that for the epoch, so the second misses nothing.
For this, every difference marks a trace as uneven, whichever side has more, and a server whose epoch changed while it counted gives no figure.
An earlier loss was also dropped while it could not be counted, which was [a bug of its own](lost-trace-is-called-healthy.md).

**Test.** `stock::two_counts_miss_no_chunk_…` in `crates/store` joins servers on a simulated network. It fails if one count is trusted, as it was. `a_loss_takes_two_even_counts_…` in `control/src/losses.rs` tests how counts are paired.

**Cost.** While a server is down or silent, or the trace is under repair, a new loss is not named. It takes up to three counts. Not measured.
