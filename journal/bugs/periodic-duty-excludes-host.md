# `diagnose` excludes a host whose ranks have more work in spells

**Found by** a tester of recent fixes (a model) that had not written the code.

**Shows as** `--exclude=cn0` for ranks with twice the work in 5 steps of every 50. 0.5.0 excluded none.

**Cause.** [A host that throttles](throttled-host-never-excluded.md) gives the same trace, and only that reading is given.

**Two truths.** The finding names and prices the ranks in both. The host is not in `exclude`, and a note names it with both readings. `nodes` decides, from jobs that put other ranks there.
A tester (a model) showed that two spells are a finding each, and those count too. Ranks that are recorded as preempted still exclude their host.

**Test.** `several::a_host_that_throttles_and_ranks_with_a_duty_in_spells_get_one_answer_that_is_true_of_both`.

**Cost.** A script that reads only `exclude` keeps a host that throttles in spells, as with 0.5.0.
