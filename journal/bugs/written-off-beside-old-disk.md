# A pack that was away was given up beside an old disk

**Found by** a tester (a model) that read the fix of [read-error-deletes-packs](read-error-deletes-packs.md), and had not written it.

**How it showed.** Two servers had a chunk. One came back on an old disk while the other's packs were away. The chunk gave 404, and other bytes were taken for it.

**Cause.** The count that ends doubt overlooked servers that had restarted, so it was complete, and took the pack off the roll.

**Fix.** For a trace that is not built yet, the count follows the rule of an inventory.

**Test.** `outages::packs_that_are_away_are_not_given_up_…` in `crates/store`.

**Cost.** If such a pack is gone for good, its server is still thin and others have restarted, the trace waits until it is deleted or the pack is taken off the roll by hand: see [one-lost-store-never-heals](one-lost-store-never-heals.md).
