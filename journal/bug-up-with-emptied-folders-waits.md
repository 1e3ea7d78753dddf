# `cluster up` waits 90 s if most folders are empty (open)

**Found by** a tester of the operator's tools (a model) that had not written the code.

**Showed as** 90 s at 0%, and then a raw line of a log. `cluster recover` brings the data back.

**Cause.** `found_if_needed` in `cli/src/local` drops what the servers say that they wait for.

**No fix was tried.**

**Expected failure.** `tests/known_issues/cluster/up-with-emptied-folders-waits.py`.
