# Servers given one machine's name hid acknowledged chunks

**Found by** a tester of faults (a model) that had not written the code.

**How it showed.** Six servers held an open trace. Three restarted under one `--machine` name, and were killed before repair. Chunks whose three copies were on them got 404, and their keys took other bytes.

**Cause.** Every proof of absence says "two machines had it, and only one is silent". It used today's names for copies that were placed under yesterday's. Reading the code for the same mistake found four more:

| Place | What went wrong |
|---|---|
| `can_cover` | The three counted as one machine, so they were covered, and no longer waited for at all |
| `lost_machines` | Forgetting two of them cast no doubt on the third |
| `witnesses` | A former holder was not asked if it now shared a machine with a holder that scores higher |
| `authorities` | A server that had become a holder through the merge counted as one that had seen every key, and said alone that a key was free |

**Fix.** The catalogue notes when a member's machine changes, by `--machine` or by a container's name. Until the next complete count, that member is a machine of its own in every proof.
For traces that existed then, it is for good a witness wherever any name could have made it a holder, and those groups have no authority. That part is never withdrawn, since a group's term must not fall.
Another label, such as a zone, needs only to change what `Member::machine` is.

| Other option | Why not |
|---|---|
| Keep each server's former names, and compare under each | Two servers of one host that are renamed in turn have equal histories, and were two machines in between |
| Treat a renaming as a machine that left | It needs no new field, but then one dead machine after any container's restart is never covered. It also mends neither witnesses nor authorities |
| Refuse the new name until the data has moved | The old name is then false for longer, and the operator has a new state to learn |

**Tests.** `relabelling::*` in `crates/store` (150 seeds of merges, splits and swaps), and `custody::servers_given_one_machines_name_…` in `crates/control`.
Taking out any one of the store's three parts (proofs, witnesses, authorities) fails them.

**Cost.** If several renamed servers fail before the count, their traces wait, even if they always were on one machine.
