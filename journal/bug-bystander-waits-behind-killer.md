# A job waits for good behind one that has servers killed (open)

**Found by** a tester of the fixes (a model) that had not written the code. The fix of
[outside-kills-fail-a-run](bug-outside-kills-fail-a-run.md) brought it in.

**Shows as** a sound job that is "waiting behind build-N" without end. That build has its servers killed below `--memory`, because
their machines have less to give, and the sound job was running at two or three of those deaths. It goes on once the other trace is
deleted. 0.3.0 failed that build, and went on.

**Cause.** Both jobs become suspects, and no suspect starts while another is admitted. The killer no longer fails, and stays
admitted while it is held back.

**Tried.** Nothing. Suspects could take turns, or a job that is held back could give up its place.

**Expected failure.** `tests/known_issues/cluster/bystander-waits-behind-killer.py`.
