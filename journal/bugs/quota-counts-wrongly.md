# Quotas counted the wrong traces

**Found by** testers (models) that had not written the code.

**Showed as** a colleague's `watch` that filled a user's quota, and as open traces that passed it without bound.

**Cause.** A temporary snapshot belongs to the job's owner, and was counted. An open trace has no size in the catalogue.

**Fix.** Temporary snapshots do not count. Before a user with a quota begins an upload, the store measures their open traces (`server/src/quota.rs`). All but the largest count.
Counting that too would let one long job shut out all its user's other work, which is the harm that `watch` did. Traces that have begun may still finish, as promised.

**Rejected.** Sizes in the catalogue would need commits for as long as any job runs.

**Tests.** `open_traces_beyond_a_users_largest_…` and `watching_takes_no_quota_…` in `crates/cli`.

**Cost.** With a quota and two open traces, a new upload first asks every server once, and so does `retention`. It was not timed. The old rule holds until all servers are of 0.6.
