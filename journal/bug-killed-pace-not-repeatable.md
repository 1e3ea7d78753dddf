# A killed `generate --pace` cannot be repeated (open)

**Found by** a tester of the operator's tools (a model) that had not written the code.

**Showed as** a refusal with its cure. No answer is wrong.

**Cause.** A paced job's chunks hold the time of day at which it began, so the second try has other bytes.

**No fix was tried.**

**Expected failure.** `tests/known_issues/cluster/killed-pace-not-repeatable.py`.
