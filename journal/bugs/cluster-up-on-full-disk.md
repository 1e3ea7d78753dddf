# `cluster up` did not start on a full disk

**Found by** a tester of the operator's tools (a model) that had not written the code.

**How it showed.** It failed with "No space left", although each server had its reserve.

**Cause.** It wrote the token, `cluster.json` and the pid files anew each time.

**Fix.** Files that do not change are left alone, and a pid is overwritten in place.

**Test.** `accidents::a_local_cluster_starts_on_a_full_disk` in `crates/cli`.

**Cost.** None.
