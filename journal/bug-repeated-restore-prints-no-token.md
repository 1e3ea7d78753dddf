# A restore that is run again prints no token (open)

The audit killed `cluster init --from URL --access DIR` and ran it again. The second command printed no admin token.

**Cause.** Not traced.

**Expected failure.** None.
