# A repeated restore printed no token, and claimed what it had not done

**Found by** the audit, and by a tester of the operator's tools (a model) that had not written the code.

**How it showed.** `cluster init --from URL --access DIR` was killed and run again, and printed no token. Run again after a trace had been deleted, it said "Restored backup 1, with 2 traces" and restored nothing.

**Cause.** Only the command that founded the cluster described it. And a cluster calls the restore of its backup complete for ever, which the command took for success.

**Fix.** A repeat that names the servers or their access folder describes the cluster, with the token that it has just used there.
On a complete restore it says so, and is refused with the cure if any trace or run of the backup has gone since.

**Test.** `backups::a_repeated_restore_gives_the_token_…` in `crates/cli`.

**Cost.** Not measured. A repeat asks for the status and the backup plan.
