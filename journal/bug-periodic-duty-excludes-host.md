# `diagnose` excludes a host whose ranks have more work in spells (open)

**Found by** a tester of recent fixes (a model) that had not written the code.

**Shows as** `--exclude=cn0` for ranks with twice the work in 5 steps of every 50. 0.5.0 excluded none.

**Cause.** [A host that throttles](bug-throttled-host-never-excluded.md) gives the same trace, and only that reading is given.

**No fix was tried.** Undoing that change would bring the other wrong answer back.

**Expected failure.** `tests/known_issues/explanations/periodic-duty-excludes-host.py`.
