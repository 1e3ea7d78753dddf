# Questions after `--balance` or `--mend` take minutes (open)

On 573 million events, a `why` after `--balance` took 392 s, and a `diagnose` after `--mend` had not ended in three minutes. The machine was loaded.

**Cause,** by reading. Each task of such a run makes its model anew, and that reads the whole trace on every server.

**Expected failure.** None.
