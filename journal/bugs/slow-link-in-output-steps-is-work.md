# A link that is slow in every output step was called work (fixed)

**Found by** a tester of the fixes (a model) that had not written the code.

**How it shows.** Every tenth step exchanges 8 bytes, which takes 30 ms on one link and 20 us on seven, and costs 23% of the run. `why` says "work" and names no rank, and `diagnose` finds no fault, as 0.5.0's did.

**Cause.** [The fix of the opposite error](output-called-slower-network.md) compares calls that the usual step lacks with the other steps that have them, and not with the other ranks' (`blame/src/why/causes.rs`).
Before it, `why` said "slow transfers". It was kept, since undoing it finds a slower network in sound jobs with ordinary output, which are commoner.

**Closed in the first way: it is fixed.** [Flights](../flights.md) are also compared with those of like links. `why` says "slow transfers" and names the two ranks in a note, and `diagnose` prices the link to within 1%.

**Test.** `flights::a_link_that_is_slow_in_every_output_step_is_named`. It also builds output that takes 30 ms on every link, which stays the program's own.
