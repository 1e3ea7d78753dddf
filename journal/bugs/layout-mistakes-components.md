# `layout` pairs or divides components wrongly (open)

**Found by** a tester (a model) that had not written the code. Both came with the fix of [layout-refuses-one-job](layout-refuses-one-job.md), and 0.7.0 had them right.

- Ocean and air beside ocean and ice are accepted, and the ice's times stand for the air's. `Recording::align` pairs all leftovers by order, even with no region in common.
- A model without messages, whose output has three unequal groups, becomes three components. `Ranks::teams` ignores a communicator of the whole set.

**No fix has been tried yet.** Pair by order only a component of one rank, and let such a communicator join its ranks.

**Test.** The expected failure under this name has the first case.
