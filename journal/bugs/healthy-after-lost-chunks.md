# `cluster status` said "healthy" after chunks were lost

**Found by** a model that read the code. Another then showed it on real processes.

**How it showed.** Three of eight machines die, and status counts 112 unreachable chunks. After `cluster forget` of the three, 0.3.0 says healthy, with no problem, though the trace can never be built again.

**Cause.** Chunks were held against their seals only while servers were needed. Otherwise the count compares holders with each other, and they agree on what all of them lack.

**Fix.** In every count, each group's first holder adds up its chunks. Where all servers answered and a trace's holders agree, that is held against the seal (`control/src/losses.rs`).
A loss is confirmed by a second count. Status then is not healthy, gives `lost_chunks`, and names the traces, until they are deleted or a disk with the chunks is back. The leader has the metric `lost_chunks`.
This also covers damage to every copy, and packs that were given up.

They do not add to `under_replicated`. No copy of them can be made, and operators wait for that figure to reach 0 before they take the next machine away.

**Tests.** `collect::status_and_metrics_show_…` in `crates/server` fails without the comparison. The directed fault `reallocated` loses chunks by `forget` on real processes, and waited for "healthy". It now demands that status shows the loss, and is healthy once the traces are deleted.

**Cost.** One number for each trace or run in each server's reply to a count, which changes the peers' protocol. Not measured.

**Open traces.** Nothing says how many chunks one had, so servers that took its only copies with them leave the same disks as servers that had none. Once `cluster forget` gives up a server that the others could not make up for, `cluster status` names the traces that were open then, until they are sealed or deleted.
It says that they *may* have lost chunks, and to import their spools again. The cluster counts as healthy beside that notice, since a job may run for days. The test is `custody::open_traces_are_in_doubt_…` in `crates/control`.

**Left.** `forget --lost-packs` brings no such notice, so an open trace's loss by that shows only at the seal. Lost results of runs and lost manifests are not counted either, and show when they are read.
Chunks that a seal left out can hide as many lost ones.
