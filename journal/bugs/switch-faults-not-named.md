# Two slow switches are not named (open)

**Found by** a model that read [the design's limits](../slow-switches.md).

**Cause.** One part has to lie on nine in ten slow paths. And only messages have paths: a collective's flight has no other end.

**Tried and undone.** If no part explained all, the one that fitted best took its paths, and a second had to explain the rest. Behind one `MPI_Waitall`, sound paths look slow too, and a tester (a model) got a sound host's link named first beside one slow leaf. Naming nothing is better.

A job with only collectives names no switch either. Communicators that span different switches could tell, and the world's alone cannot. No fix has been tried.

**Expected failure.** `switch-faults-not-named` in `tests/known_issues`.
