# Python took its cluster from a stranger's refusal

**Found by** a tester of the connectors (a model) that had not written the code.

**Showed as** calls that failed beside a healthy server, and as another cluster's `run-1`, once one address had passed to a cluster with the same secret.

**Cause.** The package copied `Ripplecast-Cluster` from every reply. The Rust client did the same with `Ripplecast-Version`, which could misdate a late call.

**Fix.** The package follows the Rust client's rules: it names its addresses until it knows its cluster, and turns to another only if all of them lead there. After that, a `Run` checks
that its name still stands for the same trace and digest before it gives an answer. Neither client takes a version from another cluster.

**Tests.** `test_a_run_is_never_answered_by_another_clusters` and `strangers::another_clusters_version_dates_no_call`.

**Cost.** A probe of each address after such a refusal, and one more call for each `Run` after a change of cluster.
