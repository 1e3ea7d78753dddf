# `exclude` names a host on evidence that the checker rejects (open)

**Found by** the judge's checker, in seed 50001627 of `RIPPLECAST_DIAGNOSED`: one of 3,000. It finds only one of the host's two ranks slower in all its work.

**Cause.** Not traced, so it may be the checker's own.

**Expected failure.** `known_issues::exclude_unverified`, in `crates/blame`.
