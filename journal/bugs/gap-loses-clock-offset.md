# The trace after a gap paired ranks from different times

**Found by** the test of [gaps](agent-erases-only-copy.md), which failed in 5 of 132 runs under load with a first step before the gap, or a third trace.

**Showed as** a trace in which one rank had steps 1..139 and the other none.

**Cause.** By reading: a job on one host compares its clock once. A rank whose chunk with that comparison is lost had no offset, and so lay decades from the others.

**Fix.** It takes the comparisons of another rank on its host.

**Test.** `after_gap::tests::a_rank_that_has_lost_its_clocks_offset_takes_its_hosts`, in `crates/formats`.

**Cost.** One pass over the ranks.
