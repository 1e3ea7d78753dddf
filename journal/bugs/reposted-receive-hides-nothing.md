# A reposted receive hides nothing

**Found by** a tester (a model) that had not written the code.

**Seen.** Ranks call `MPI_Send`, `MPI_Wait`, and at once `MPI_Irecv` for the next exchange. `--overlap` left 544 ms as they were, for a true 503. 0.7.0 did the same.

**Cause.** The `MPI_Irecv` is the rank's next call, so the added wait comes before it, with no work hidden.

**Fix.** The wait passes a call that only posts receives, if nothing but a pause lies before that. It comes before the next other call. In a recording, the pause is an [instant](exchanges-are-misread.md).

**Failed attempt.** At first the wait stopped at the closing piece of a post that a window's end had divided. The test's seed met that once in 160 exchanges.

**Cost.** Where two halos follow each other at once, the first one's wait also hides the second's packing up to its first send.

**Test.** `exchanges::a_receive_may_be_posted_again_at_once` in `crates/cli`.
