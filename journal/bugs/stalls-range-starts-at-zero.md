# The range of a plain stall's gain started at nothing

**Found by** a tester (a model) that had not written the code.

**It showed as** "The real job would gain 0 ns to 219.6 ms", beside a stall of 200 ms that is rightly named and priced. The range holds the truth, but says nothing. 0.6.0 gave that finding no range.
It showed on real jobs of two kinds:

- A rank sleeps between its tests for the stalled rank's message.
- An untested `MPI_File_iwrite_at` is open during the stall, as when output is waited for at the next output. There `run --remove-stall` has as wide a range.

**Cause.** `diagnose` now [prices each finding at both ends](../open-costs.md) of a run's range. At one end all pauses between tests are work, and at one each write lasts until its wait.
So another rank is busy for just as long as the stall, in just that step. Nothing weighed that against the job's other steps, where that rank has no such work and like writes end within 40 ms.

**Fixed.** Each rank's reader keeps the last seven lengths of each like interval (`graph/src/read/usual.rs`): from a loop's first poll until the rank next communicates, and from a write's post to the end of its wait.
If one is a quarter over their median, and the part after the success or within the wait is no longer than usual, the high end gives the work or the write only the usual length.
The other reading would need the rank's own accident to end just as the late message came. If that last part is longer too, the rank did have more to do, and the range stays as wide as it was.

A bounded length does not join the seven, so repeated stalls do not become usual. Only earlier steps count, which keeps a graph the same whatever snapshots came before.

**Measured.** A ring that naps between tests now has no range for its stall of 100 ms. Real jobs of both kinds under MPICH, with a stall of 200 ms, have none either.

**Limits.** The first two of each kind of interval have nothing to go by, and neither has a loop at the very end of a chunk. Their ranges are wide, and true.
Writes are alike if they are posted and ended in the same regions, since a trace does not have their sizes.

**Tests.** `usual` in `crates/blame` has both sides of the rule.
