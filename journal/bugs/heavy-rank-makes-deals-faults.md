# A rank that is always heavier had its deals called faults

**Found by** a tester of [a fix for moved work](unsteady-peer-hides-a-fault.md) (a model) that had not written it. That fix caused it.

**How it showed.** In a job whose load is dealt out anew, rank 0 always has 60% more. Its larger shares became a second `slow` or `recurring` finding, in 4 of 28 such jobs.

**Cause.** A stretch that made its rank the heaviest by far was not taken for moved work, and such a rank always is.

**Fix.** That rule is gone. The fault that it uncovered had [another cause](unsteady-peer-hides-a-fault.md), which is mended instead.

Of 200 answers on random jobs with such a rank, 79 had a second finding. Without the rule 40 have, and 32 with [the check of the total](rebalanced-job-stalls-by-size.md), whose entry has what is left.
On seeds that nothing was adjusted to, 65 became 24.

**Test.** `moving::a_rank_that_always_has_more_work_gets_no_second_finding_for_its_deals`, which also has a real fault on that rank.

**Cost.** None is known.
