# `cluster adopt` took a lone server, and its traces were gone

**Found by** a tester of the operator's tools (a model) that had not written the code.

**How it showed.** A server that had been alone was started with `--join`. The printed cures led to `cluster adopt`, which succeeded without `--force`. No command reached its traces afterwards.

**Cause.** `--force` was asked for only if the other cluster had a majority just then.

**Fix.** It is also needed for a stranger that has a trace which this cluster lacks, or has data and no catalogue. A server of a cluster that this one was recovered from is no stranger.

**Test.** `adoptions::a_server_with_other_traces_…` in `crates/cli`.

**Cost.** `adopt` reads each stranger's catalogue. After a recovery under 0.5.0, a forgotten server may need `--force` too.
