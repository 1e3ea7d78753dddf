# Going around a slow or cut-off server

## The problem

One fault, left in place, cost runs and questions 4 to 24 s. Everything waited for the Raft leader's verdict
or for a timeout, and neither comes for a slow link, a slow disk or a cut between two workers. A run's leader
read the clock, slept in its loop, and had no test of its own.

## Choices

Only the chosen options were built, and the handover below. The others were rejected by argument.

| Question | Chosen | Rejected, and why |
|---|---|---|
| Telling a fault from a busy server | Pings on the lane of a run's frames, only to peers that are being waited for | Shorter timeouts: work takes any time on a busy machine. Pinging everyone: a connection to every server. The control lane: it does not queue behind frames, so it misses a narrow link |
| A task with a bad member | It fails, and its windows go back to the queue | Only a backup: five servers make one group, so no other group is there to take it |
| Whom to leave out | Whoever is in the most bad pairs. Of a single pair, one works alone | The accused: a server with a slow link accuses everyone |
| A storm on a busy cluster | Over a third looking bad, or more failures than one fault causes, makes tasks lenient for 30 s | A fixed limit of silence: load above it would stop a run for good |
| The client | Asks a second server only if the first does not say that it is fit | After a fixed time: it doubles every long question, most of all under load |
| A run's silent leader | Is marked down after 0.9 s | The same for all servers: a wrong verdict restarts a build, and changes the holders of new chunks |
| What a run has saved | Lists that merge as they grow, so the catalogue names log2 of them | A chain of lists: a new attempt reads it one round trip at a time |

## Measurements

`ripplecast-faults delays`, as [the promises](../crates/faults/README.md#time-lost-to-a-fault) describe it. The slowest call
in seconds, and in brackets that of the round before, without the fault. Before is `f402fd4`, with its own
client and with the relays at `opt-level` 1. Now is `d7b1fe5`, with 5 seeds instead of 2 for the three cuts,
since in a quiet minute the runs had ended before the fault came. The load average was 90 to 160 on 32 cores.

| Fault, and whom it hits | Large run, before | now | Small run, before | now | `why`, before | now |
|---|---|---|---|---|---|---|
| Paused, worker | 5.9 (2.3) | 4.4 (3.9) | 4.4 (0.2) | 1.3 (0.5) | 4.8 (0.4) | 1.8 (1.0) |
| Paused, run's leader | 6.1 (4.9) | 4.3 (3.4) | 4.3 (0.4) | 1.2 (0.4) | 5.2 (0.7) | 1.6 (1.0) |
| Paused, Raft leader | 6.5 (4.6) | 4.2 (1.6) | 4.4 (0.5) | 1.2 (0.3) | 5.0 (0.6) | 1.3 (0.5) |
| Slow link, worker | 14.0 (5.3) | 2.9 (1.9) | 1.4 (0.5) | 1.2 (0.2) | 12.7 (0.9) | 1.0 (0.7) |
| Slow link, run's leader | 14.2 (6.4) | 4.1 (1.5) | 1.2 (0.5) | 1.0 (0.1) | 13.2 (0.7) | 1.4 (0.5) |
| Slow link, Raft leader | 13.3 (4.1) | 3.9 (1.8) | 2.4 (0.4) | 2.2 (0.2) | 12.3 (0.6) | 1.5 (0.7) |
| One-way cut, worker | 9.4 (7.7) | 3.7 (2.7) | 8.4 (0.6) | 0.6 (0.2) | 8.2 (0.7) | 0.8 (0.5) |
| One-way cut, run's leader | 9.4 (3.5) | 3.1 (1.6) | 8.1 (0.4) | 0.6 (0.1) | 8.2 (0.5) | 0.9 (0.4) |
| One-way cut, Raft leader | 9.5 (4.5) | 3.8 (3.2) | 8.6 (0.4) | 1.8 (0.3) | 8.2 (0.6) | 1.2 (0.7) |
| Cut between two, worker | 4.1 (5.7) | 4.6 (4.0) | 3.4 (0.4) | 1.0 (0.3) | 4.2 (0.7) | 1.3 (0.8) |
| Cut between two, run's leader | 3.7 (4.2) | 3.6 (2.9) | 4.4 (0.4) | 1.0 (0.2) | 24.4 (0.5) | 1.5 (0.8) |
| Cut between two, Raft leader | 7.0 (4.0) | 2.3 (2.3) | 8.2 (0.4) | 1.1 (0.2) | 8.2 (0.7) | 1.2 (0.6) |
| Cut off, worker | 9.1 (1.9) | 4.8 (3.0) | 8.2 (0.2) | 1.4 (0.2) | 8.3 (0.4) | 0.9 (0.5) |
| Cut off, run's leader | 9.5 (4.5) | 4.5 (2.7) | 8.6 (0.5) | 0.7 (0.3) | 8.3 (0.9) | 0.9 (0.5) |
| Cut off, Raft leader | 9.2 (4.9) | 3.9 (2.1) | 8.9 (0.4) | 1.4 (0.2) | 8.2 (0.6) | 1.5 (0.6) |
| Slow disk, worker | 10.6 (4.1) | 3.4 (1.1) | 0.6 (0.5) | 0.6 (0.1) | 7.8 (0.5) | 0.9 (0.6) |
| Slow disk, run's leader | 10.0 (2.8) | 3.2 (1.0) | 0.7 (0.2) | 0.6 (0.1) | 7.8 (0.6) | 0.9 (0.4) |
| Slow disk, Raft leader | 11.1 (1.4) | 4.3 (1.5) | 2.3 (0.2) | 2.1 (0.2) | 7.6 (0.4) | 0.9 (0.7) |
| Destroyed, worker | 5.2 (1.6) | 2.8 (1.5) | 4.5 (0.2) | 1.1 (0.2) | 4.3 (0.4) | 1.4 (0.6) |
| Destroyed, run's leader | 6.6 (2.8) | 3.2 (2.0) | 2.2 (0.3) | 1.8 (0.2) | 4.8 (0.7) | 1.6 (0.6) |
| Destroyed, Raft leader | 7.0 (5.5) | 2.6 (2.2) | 4.5 (0.6) | 1.2 (0.2) | 3.0 (0.9) | 1.9 (0.7) |

Two earlier passes scattered more. In rounds where a large run took 4 to 20 s without a fault, the fault
seemed to cost it from -4 to 8 s, and `why` up to 2.6 s. A small run lost up to 2.6 s to a Raft leader's slow link.
No pass was made on a quiet machine, so it is not known how much of the large runs' misses is noise.

**In virtual time,** with 10,000 seeds for each of three tests on 3 to 1,000 servers, one fault cost at
most 1.15 s beyond a run that never had that server. The model has no Raft, no tiles and no failure of the
run's leader.

**Handing over the Raft lead** to a voter that commits four times as quickly is in
[a patch](paths/control-handover.patch). In three rounds each, the slowest small run took 1.1 to 1.3 s with the
leader's link slow, instead of 2.2 to 2.8 s, and 1.4 to 1.7 s with its disk slow, instead of 2.0 to 2.1 s. It handed
over once for each fault, and never otherwise. It is not in the product because a leader whose handover fails
serves nobody, and the control plane's simulation slows only all disks at once, so it would not try that.

## Wrong guesses

- Counting how many servers look bad was thought to be enough against load. With one group and round trips
  of up to 1.5 s, seed 178 blamed one server after another and failed 13 tasks in 2 slots. Failures now count too.
- Four slow reads in a row were taken for a slow disk. Under random faults that failed 33 tasks on disks in
  memory, probably because one pause holds up all reads under way. Reads that overlap now count once; the
  count was not taken again.
- The benchmark first asked `why` about steps with no stall in a long trace. That is over 1 s of CPU time,
  and on the test machine took 3 to 15 s without any fault.
- The test of 300 servers failed about one time in ten, before these changes too, with a destroyed server still
  listed as needed. By the logs of good runs, the leader's count of copies could come just before repair, and then
  back off until the leader was gone. It now counts once more first, and 9 runs of 9 passed.
