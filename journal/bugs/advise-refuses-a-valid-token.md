# `advise` refused a valid token

**Found by** a tester (a model) that had not written the code. A user's token is revoked while their `advise` runs. With their new token, which works for other calls, `advise` gives 401. By reading, a repeat works, but clients do not repeat a 401.

**Cause.** `server/src/advice/mod.rs` shares a search by run and user name, and the search keeps its first caller's token.

**Fix.** Only calls with one token share a search. Two tokens of a user still share its runs.

**Test.** `access::advice_for_a_new_token_…` in `crates/server`.
