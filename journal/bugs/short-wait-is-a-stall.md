# A short wait inside a collective's tree was called the waiting rank's stall

**Found by** the project's judge, when the seeds of [the accuracy page](../../docs/accuracy.md) were scored again. It came with [an earlier fix](chance-edge.md), and was in no release.

**How it showed.** In seed 2101521, an inner rank of a reduce waits 41 us for its child. `stalls` listed it after the real stall, as a rank that "lost 41.76 us to a slow transfer".

**Cause.** A wait of under 50 us no longer makes an edge, since it may be chance. `why` still took a call with no edge for one that no partner explains.

**Fix.** A rank that lost under 50 us in a step's calls is no origin. That time counts as slow transfers.

**Test.** Seed 2101521 in `judged::seeds_that_were_once_missed_are_right`, in `crates/blame`.

**Cost.** A rank that really freezes inside a call for under 50 us is not named, unless the recorder saw it off its processor.
