# `cluster adopt --force` replaced acknowledged chunks

**Found by** a tester of the operator's tools (a model) that had not written the code.

**How it showed.** A cluster split, both sides were recovered, and each took other bytes under the same keys. The side that was recovered first adopted the other, and then read the other's bytes.

**Cause.** Of two values of a key, that with the later vote wins. A vote's term is a version of the catalogue, and a later recovery has higher ones.

**Fix.** The catalogue remembers the versions that its recoveries skipped. Before an adopted server takes part, it saves a record that retracts each vote whose term the cluster never had.
Bytes with only retracted votes lose to any others, also to those of the first term, which have no vote. They still fill keys that the cluster lacks. Repair sends retractions first.
A recovery now skips to a version by the millisecond, so that two in one second share none.
[Imports](second-adoption-replaces-first.md) have since replaced retractions.

**Rejected.** Raising the cluster's version past the other's would not help what it had acknowledged before. Dropping the adopted votes would leave ties, and dropping the bytes could lose the only copy.

**Limit.** Recoveries under 0.5.0 left no list of skips. For those, only votes above the cluster's present version are retracted.

**Tests.** `variants::bytes_from_another_history_…` in `crates/store`, and `restores::adopted_servers_replace_no_chunk_…` in `crates/cli`.

**Cost.** Not measured. An adopted server first loads the indexes of the open traces, and writes about 30 bytes for each foreign vote. Every start lists the folder `control` once more.
