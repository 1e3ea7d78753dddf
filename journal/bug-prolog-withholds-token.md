# The prolog withholds a job's token from its own cluster (open)

**Found by** a tester of the fixes (a model) that had not written the code.

**Showed as** a job that uploads nothing, if its `RIPPLECAST_URL` names only other servers of the prolog's cluster. Its spool stays.

**Cause.** [The fix for redirected commands](bug-prolog-redirects-commands.md) keeps a job's token from another cluster, and tells clusters by the text of their addresses. That fix stays, since it ends a loss.

**No fix was tried.** The agent could ask both addresses for their cluster's id, which needs no token.

**Expected failure.** `tests/known_issues/cluster/prolog-withholds-token.py`.
