# An upload token got the groups of an earlier one

**Found by** a tester of clients' records (a model) that had not written the code, from an earlier tester's lead.

**How it showed.** An admin shared one job with `--user ana --upload shared --group partner`. Every later upload token for her had that group too, which could then export her private jobs.

**Cause.** `groups_of` united the groups of all her tokens.

**Fix.** It leaves upload tokens out.

**Test.** `tokens::the_groups_of_one_upload_token_…` in `crates/control`.

**Cost.** For a user who has only upload tokens, in a cluster with groups, an admin must give `--group` each time.
