# A sound job's non-blocking reduce is called slower on some ranks (fixed)

**Found by** the judge, in 3 of 583 clean jobs: seeds 140000064, 140000436 and 140000928. Release 0.6.0 had none in 100 others.

**How it showed.** `diagnose` said that calls in `sum` took up to 40 us a step longer on some ranks than on their peers.

**Cause.** A reduce goes up a tree. An inner rank waits for its children, and the build gives that wait an edge only from 50 us on.
[Flights](../flights.md) took two things wrongly for the network's:

- The inner rank's call has no edge, and a long call without edges cleared nothing. In 140000928 nothing was proven at all.
- The root ends one to six hops after the last entry, depending on whose that is. A broadcast was allowed such a difference, and a reduce or a gather was not, so 8 to 15 us a step were "proven" in the other two.

**Fix.** Every collective that members pass on needs 50 us more for a proof. Its calls, and those that by their meaning need no partner, leave nothing open against a rank's peers unless they prove something or last 500 us.
Where the median rank's calls were slower than in the usual step they still do, since a tree does not explain that.

That left 140000928, whatever the length allowed: the scatter of its halos, in another region, was a quarter of the loss and so kept it open.
So an unproven loss is also cleared if such calls are half of it.

**Rejected.** Clearing all calls under 50 us would hide a slower link that only small messages cross.

**Test.** `judged::a_sound_non_blocking_reduce_is_no_fault` in `crates/blame`, on all three seeds.
