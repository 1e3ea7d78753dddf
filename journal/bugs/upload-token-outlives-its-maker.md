# An upload token for another user outlives the token that made it (open)

**Found by** a tester (a model) that had not written the code. An admin whose token expires makes one with `--user bob --upload job`. That has no expiry, and uploads after the admin's has ended. An admin may make lasting tokens anyway, so this grants no new right.

**Cause.** `server/src/http/tokens.rs` passes the expiry on only to an upload token for the maker's own user.

**No fix has been tried yet.** The likeliest passes it on for any user.

**Expected failure.** `upload-token-outlives-its-maker` in `tests/known_issues`.
