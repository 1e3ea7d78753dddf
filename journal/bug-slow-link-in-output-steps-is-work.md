# A link that is slow in every output step is called work

**Found by** a tester of the fixes (a model) that had not written the code.

**How it shows.** Every tenth step exchanges 8 bytes, which takes 30 ms on one link and 20 us on seven, and costs 23% of the run. `why` says "work" and names no rank, and `diagnose` finds no fault, as 0.5.0's did.

**Cause.** [The fix of the opposite error](bug-output-called-slower-network.md) compares calls that the usual step lacks with the other steps that have them, and not with the other ranks' (`blame/src/why/causes.rs`).
Before it, `why` said "slow transfers". It was kept, since undoing it finds a slower network in sound jobs with ordinary output, which are commoner.

**No fix was tried.** The ranks' calls would have to be compared, or both readings given.

**Expected failure.** `tests/known_issues/explanations/slow-link-in-output-steps-is-work.py`.
