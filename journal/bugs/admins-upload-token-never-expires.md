# An admin's own upload token never expired

**Found by** a tester of the core (a model) that had not written the code.

**Showed as** an upload that was taken after the end of the admin's token that had made its token. The manual says that the two expire together.

**Cause.** The rule left out admins, who may make any token for others.

**Fix.** It holds for every upload token that callers make for themselves, and a longer `--expires` is refused. Tokens that exist keep their lifetime.

**Test.** `an_admins_own_upload_token_expires_…` in `crates/server`.
