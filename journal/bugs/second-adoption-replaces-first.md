# Adoptions replaced, cut short or hid acknowledged chunks

**Found by** a tester of recent fixes (a model) that had not written the code: the first row. A developer (a model) reading the code found the others.

| How it showed | Cause |
|---|---|
| A second adopted restore replaced the 40 chunks that the first had filled in. So did the original | Retracted votes were ranked by terms of unrelated histories, and adopted bytes with no vote counted as the cluster's own |
| A cluster adopted two of its restores, and read the earlier one's bytes in place of its own | The later restore had the cluster's chunks too, with a vote. Retracting that demoted them |
| A cluster adopted one that had taken a server of it, and lost its chunks | The other's retractions came along, and named this one's votes |
| In an adopted cluster, what it had adopted itself, or what a failed upload left, beat its acknowledged chunks | One rank for all that was retracted |
| After an adoption, other bytes were acknowledged under a key, and a repeat got 409 | A group whose holders had not changed was still in term 0, where the first stored variant is granted |
| A rank with 5 acknowledged chunks was sealed with 2 | The other side's declaration filled a gap |
| A snapshot's chunks were called lost | Its reader tries variants for 20 ms, and ignored votes |
| A trial's server took the id of one that a recovery had left out, which was then no longer waited for | Only ids were compared |
| Votes of parted logs, or of a server that was recovered or adopted again before its first start was done, stayed in force | The versions were the same, or the note named another cluster |

**Fix.** Imports replace retractions. An adopted server ends all terms, asks the live members which records are the cluster's own, and lists all others in an import.
Own bytes win. Otherwise a key goes to the first adopted cluster that had it, and is decided as it was there (`store/src/ballots.rs`).
Versions count only for a server that a recovery left out, under its name and with a log that has not parted. An adopted declaration neither cuts a rank short nor refuses the job's own.
`adopt` refuses while the cluster has a server of 0.5.0, and refuses strangers while servers on two machines are needed.

**Rejected.** Voting for adopted chunks needs their witnesses, which are away after a recovery. Removing foreign votes would rewrite the packs.

**Left as it is.** What only the other side did to its catalogue is lost, as `--force` says: its new traces, its pins and its seals. So a trace that this cluster has deleted or expired is freed on adopted servers too.
Bytes that this cluster has from before a split win even if their upload failed, since nothing tells them from acknowledged ones that the other side had given up.
An adopted server that dies before it has been copied is covered like any other. It keeps its packs and imports, and hands them over when it returns, also after `forget`.

**Tests.** `adoptions::` in `crates/cli`; `variants::an_adopted_cluster_brings_…` and `what_a_failed_upload_left_in_an_adopted_…` in `crates/store`;
`a_trials_servers_are_not_adopted_…`, `logs_that_have_parted_…` and `arrival::packs_stay_foreign_…` in `crates/control`. The fourth and the last two rows were not shown on real processes.

**Cost.** Not measured. An import has about 20 bytes for each record brought. Uploads to traces that were open at an adoption save votes from then on, as after a restart.
