# An upload token shared a trace with strangers (closed)

**Found by** two testers (models), of the core and of the operator's tools, that had not written the code.

**How it showed.** An admin made an upload token for a user whose own had expired. Her trace was then read by all users with no group, and not by her own group.

**Cause.** The token got the union of the groups of her tokens that work. An empty union is the group of all who have none.

**Fix.** If the user has no token that works, and any token or trace has a group, the call is refused unless it gives `--group`.

**Test.** `catalogue::tokens::a_user_with_no_working_token_...` in `crates/control`.

**Cost.** In a cluster without groups, that call looks through the traces once.
