# A rebuilt trace could keep its old graph's summary

**Found by** a tester (a model), by reading the code.

**It showed** in no release, since 0.5.0 was the first with summaries. `nodes` would have read the old one, and `diff` too once the events had expired.

**Cause.** A new summary was made once, in the background, after the rebuilt trace's recording. If that failed, or the command had ended, nothing showed that the summary was stale.

**Fix.** A summary is stamped with the number of its graph. `nodes` and expiry make a new one if that is not the present graph. The old one stays until then, so a backup always has one.
The stamp follows the fingerprint's bytes, where 0.5.0 ignores it.

**Test.** `the_summary_of_a_replaced_graph_is_made_again_when_it_is_needed`, in `crates/server`.

**Cost.** At most one more summary for each trace and upgrade.
