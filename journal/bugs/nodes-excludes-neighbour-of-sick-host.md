# `nodes` excluded a sick host's neighbour

**Found by** a tester of recent fixes (a model) that had not written the code.

**Showed as** a sound host that had heavy ranks in turn with a sick one.

**Cause.** With [the sick host's jobs left out](nodes-clears-sick-neighbours.md), no other host seemed to have had those ranks.

**Fix.** They count as a load for any host that is not proven sick itself.

**Test.** `sick_hosts::a_sick_host_that_had_the_heavy_ranks_does_not_condemn_its_neighbour`.

**Cost.** None that was measured.
