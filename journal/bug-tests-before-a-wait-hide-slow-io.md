# A write that ends during work does not follow `--slow-io` (open)

**Found by** a tester of recent fixes (a model) that had not written the code.

**Shows as** 1,000 ms with no range, for 1,100, under `--slow-io by=100%`. Tests of a write fail through 10 ms of work, and the wait after them takes no time. They prove that the write took 9.9 ms or more.

**Cause.** Only the time in file calls is scaled. [The pauses between tests](bug-naps-hide-file-wait.md) widen the range only if a test ends the request.

**No fix was tried.** Counting these pauses too would mend the range. The figure needs an edge from the request's post to its end.

**Expected failure.** `tests/known_issues/explanations/tests-before-a-wait-hide-slow-io.py`.
