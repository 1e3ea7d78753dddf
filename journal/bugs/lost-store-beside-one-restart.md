# A lost `store/` beside one restart never heals

**Found by** a tester of the store (a model) that had not written the code. It is a wider case of [one-lost-store-never-heals](one-lost-store-never-heals.md); 0.3.0 heals.

**How it showed.** One server of three is off for one upload of an open trace. A second loses `store/` and restarts, and the first returns. The third never stops, and has every chunk.
Reads work, but `under_replicated` stays 1 and status gives no cause. The same follows if `store/` goes while all is healthy, and the rest is only restarts.

**Cause,** by reading. `is_dark` in `crates/store/src/health.rs` counts the thin server whose packs are lost and the restarted one as two that may hide data. Nothing records that the other copy went to the third.

**Outcome.** A looser rule has given 404 for an acknowledged chunk, as the other bug's journal tells. So the wait stays, and status names its cause and the cure, `cluster forget --lost-packs`. The test is in the command line's `waits`.
