# Six machines in uneven zones stopped with two down (closed, in the manual)

**Found by** a tester of the core (a model) that had not written the code.

**How it showed.** With zones of 4, 1 and 1 machines there are three voters, and the loss of two stopped the cluster. The manual promised two down from five machines on.

**Cause.** The manual made two promises that no choice of voters can keep together. To outlast the large zone, the two single machines must be able to commit by themselves.
To outlast those two, the large zone must. Cut apart, both would then commit.

**Fix.** The manual says which holds: any one zone may be lost. The code is unchanged, and `zones::tests::no_zone_takes_the_majority_...` in `crates/control` pins it.
