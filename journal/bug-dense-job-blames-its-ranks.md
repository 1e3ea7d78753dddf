# A sound, dense job's ranks get more faults than in 0.5.0

**Found by** a check with a known answer, which a model had written for an earlier release.

**How it shows.** A sound job makes about a million calls a second on each of two cores, which its agents share. In the best of three recordings, `diagnose` put 3.1 to 3.7% of the run on stalls of its ranks, in each of three tries.
0.5.0 put under 2% there in both of two. Commit 7ab144a4 has it too.

**Cause.** It has not been traced, and at least part of it lies in the analysis. On one recording of 0.5.0, that release had one such finding, of 28 ms, and this one has seven, of 95 ms in all.
Most say that a rank was preempted, or computed longer in some steps. Whether those ranks lost that time to the agents or to the machine was not examined.

**No fix was tried.**

**Expected failure.** `tests/known_issues/cluster/dense-job-blames-its-ranks.py`, with a simpler program. It depends on timing, and showed the bug in one of two tries, and in neither of two with 0.5.0.
