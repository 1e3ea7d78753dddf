# An upload during the repair of a lost `store/` kept it from ending

**Found by** a tester of the core (a model) that had not written the code. It is a wider case of [one-lost-store-never-heals](one-lost-store-never-heals.md), and was never released.

**How it showed.** Every chunk has three copies, and a server loses `store/`. During its repair another restarts, and a batch is uploaded. `under_replicated` stayed 1, and after a third restart the open trace gave 503.

**Cause.** That batch made the server thin, so its lost packs were taken to hold one of only two copies. But the batch lay in a new pack.

**Fix.** Packs that a server cannot list are all from before its start. So they count as thin only if the server was thin in the first membership that it got.

**Test.** `outages::lost_packs_are_made_good_…` in `crates/store`.

**Cost.** Two replies between servers have a new field. If that server itself restarts again while it is thin, the wait of the other bug remains.
