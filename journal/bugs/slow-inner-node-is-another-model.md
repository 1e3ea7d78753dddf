# A slow node with more neighbours passed for another model

**Found by** a tester of the answers (a model) that had not written the code, when it checked a fix of [judge-wrong-rank](judge-wrong-rank.md), which caused it. No release up to 0.3.0 has it.

**How it showed.** Three nodes hold slabs with open ends. The middle one computes twice as long, and `diagnose` found no fault.

**Cause.** Over a quarter of the ranks were taken for another model if they had more work and more calls. Inner ranks make more calls anyway.

**Fix.** The rule is undone. A bound on the work would still hide slighter faults, and sparing a single node would still hide two.

**Test.** `books::slow_ranks_are_named_though_they_have_more_neighbours_than_the_others` in `blame`, with one slow slab and with two.

**Cost.** The heavier model of seed 2100799 is called slow again, and is an expected failure.
