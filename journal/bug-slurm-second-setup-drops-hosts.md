# A second job's setup replaced the first's certificate (partly open)

**Found by** a tester of the operator's tools (a model) that had not written the code.

**How it showed.** Two jobs ran `access setup` in turn before the first had started its servers. No client could reach those.

**Cause.** The manual's script gave all jobs one access folder, and a setup renews the certificate for the hosts that it is
given.

**Fix.** The script gives each job a folder of its own. The command is as it was, so a script that still shares one still
meets this.

**Test.** None in the suite, which has no Slurm. The finder's control, which gives the job a certificate of its own, holds.

**Cost.** Each job has its own token and authority.

**Expected failure.** `tests/known_issues/cluster/slurm-second-setup-drops-hosts.py`. Nothing was tried in the command itself.
