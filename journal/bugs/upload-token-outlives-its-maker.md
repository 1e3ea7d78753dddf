# An upload token for another user outlived the token that made it

**Found by** a tester (a model) that had not written the code. An admin whose token expires makes one with `--user bob --upload job`. That has no expiry, and uploads after the admin's has ended. An admin may make lasting tokens anyway, so this grants no new right.

**Cause.** `server/src/http/tokens.rs` passes the expiry on only to an upload token for the maker's own user.

**Fix.** Any upload token has its maker's expiry, unless it is given one.

**Test.** `access::an_admins_upload_token_expires_…` in `crates/server`.
