# `advise` refuses a valid token (open)

**Found by** a tester (a model) that had not written the code. A user's token is revoked while their `advise` runs. With their new token, which works for other calls, `advise` gives 401. By reading, a repeat works, but clients do not repeat a 401.

**Cause.** `server/src/advice/mod.rs` shares a search by run and user name, and the search keeps its first caller's token.

**No fix has been tried yet.** The likeliest shares a search only among calls with one token.

**Expected failure.** `advise-refuses-a-valid-token` in `tests/known_issues`.
