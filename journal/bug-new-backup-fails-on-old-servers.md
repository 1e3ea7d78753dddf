# The new `backup` command fails on servers of 0.5.0 (open)

**Found by** a tester of the fixes (a model) that had not written the code.

**Showed as** "Hit the end of buffer".

**Cause.** [The fix for shared URLs](bug-backups-share-a-place.md) added two fields to a backup's plan. Clients are to be upgraded last, and the changelog says so, but the error names no cure.

**No fix was tried.** It has no expected failure, since the tests have no build of 0.5.0.
