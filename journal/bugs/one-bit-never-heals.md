# One flipped bit kept an open trace unavailable

**Found by** the load run of a tester of the core (a model) that had not written the code. It was in no release.

**How it showed.** A server had restarted during an upload. Later one bit flipped in a frame's head on another, and all restarted. The trace gave 503 without end, beside two sound copies.

**Cause, fix and cost** are those of [one-lost-store-never-heals](one-lost-store-never-heals.md): a damaged head hides a pack's records as a lost folder does.

**Tests.** `power_loss::lost_packs_are_given_up_…` in `crates/store`, and `collect::a_lost_store_is_made_good_…` in `crates/server`.
