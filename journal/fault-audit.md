# Auditing the promises on real processes

The store and the control plane each had a seeded simulation, written with the code that it tests.
Nothing had yet broken the whole system under load. The harness in `crates/faults` was written apart
from that code, against the HTTP interface and the documents. [promises.md](../docs/promises.md)
describes it.

## What is promised, and what checks it

| Promise | Checked by |
|---|---|
| An acknowledged chunk survives a lost machine, in open traces too | Every one is read back before its trace is deleted |
| Sending it again changes nothing, and other bytes are refused | Repeats, rivals and races, on open and sealed traces |
| An interrupted import resumes; a trace whose clients died seals itself | Half, then the whole; two parts that never ask for the seal. The size must equal the reference's |
| The same digest for any partitions, protocol, cluster and faults | Every published run against one partition on a cluster without faults |
| Lost tiles and checkpoints change nothing | Traces that outlive every disk they were built on; flipped caches |
| A run goes on when its leader or the Raft leader fails; a stale attempt publishes nothing | Faults aimed at both; paused and cut-off leaders wake up, and held bytes arrive late |
| A cluster works on with one server gone | Calls must end while it stays killed, paused or cut off |
| An answer comes from one complete run, also during a deletion | `steps`, `why`, `waits` and `export`, byte for byte, also racing submits and deletions |
| A server with an old or empty disk catches up before it answers | Clients call any server; no ended run changes, and no deleted one returns |
| A retried submit makes one run | Everything is submitted twice at once, and the lists of runs are compared |
| Copies are made again, servers drain, deleting frees the space | Waits for `under_replicated` 0; the stores must end with 0 bytes |
| A full disk refuses cleanly | One or two file systems are shrunk to what is in use, every 50 ms |
| The queue is bounded and durable | Once, by script: of 230 submits 8 ran, 200 queued and 22 were refused with their numbers. All 208 outlived a kill of every server |
| One machine refuses uploads | Once: `generate` fails in 7 ms with the cause |

The harness does not cover lost unsynced writes, fairness between users, tokens, slow disks, or a cut
between two workers that lasts more than 10 s. The first four have tests elsewhere. The last has none
on real processes.

## Runs

All on one 32-core machine, at a load average of 50 to 160, with data in memory file systems.

| Code | Clusters | Faults | Violations |
|---|---|---|---|
| Before `eebe6aa` | 2 | 43 | 1, finding 1 |
| The same | 4 | 186 | 39; the 30 that were shown are finding 1 |
| With `dacf962` | 8 | 415 | 3 of finding 2, and 3 of the harness's own |
| With `5380b2d` | 8 | 561 | 10, finding 3 |
| `256a359`, as applied to `5e6b146` | 8 | 1,035 | 0 |
| `415738a`, as applied to `b237c65` | 4 | 514 | 0 |

The last two rows read back 119,224 acknowledged chunks, and compared 647 imports, 4,125 runs and
10,247 answers. A fault hit 1,901 of those runs, and 464 lost their leader. In no row did a read by
hash miss an acknowledged chunk, or a digest or an answer differ.

`watch` ran once, for 45 s over TLS with 16,384 ranks and the first of four servers killed for good:
0 violations. The store's simulation passes 10,000 seeds with the new votes.

## Findings

1. **A race's loser could take over its key.** Repair copied a record together with its holder's vote.
   A new holder that copied from the loser's holder gave the loser two votes of three. The acknowledged
   bytes were then refused when sent again, and a read without a hash gave the refused ones. Now a
   repaired copy has no vote, an outvoted holder is told who won, and such a read answers only if the
   holders agree.
2. **So could a latecomer, without a race.** A holder that came empty voted for whatever it was given
   first, and a refused upload collected two votes over its retries. Now a loser's vote is taken back,
   and one holder's earlier vote is enough for a repeat.

   Both fixes prefer taking two variants to refusing the right one, since the seal chooses anyway. That
   happened to 18 keys in the last two rows, beside 21,367 refusals for a conflict of any kind. Ruling
   it out needs consensus for each key, which would put Raft on the path of every chunk.
3. **A disk that was full for a second failed a run, or a build and with it the trace.** For a recorded
   job that was as bad as losing it. Now a run waits, and a build tries 12 times and can be asked for
   again. The first version of this fault found nothing: servers evicted their caches and had room.
4. **No test noticed a missing tie-break.** See below.

5. **An upload or a read on a cut-off server took 30 to 40 s to fail over.** The server still answered
   `/healthz`, while a write gave a silent holder 30 s and a read retried for 20 s. Shorter timeouts
   would fail slow links, and failing `/healthz` without a majority would stop slow uploads during an
   election. Instead, a call that has taken 1.5 s pings its holders on the fast lane, and gives up if
   too few answer within 2.5 s. That acknowledges nothing, so it is safe. The longest of 40,927 reads
   in the two runs below took 6.9 s. Calls that need the Raft leader still wait 8 s for one, and
   sealing keeps its own timeouts.

### Changes to the harness

- After finding 1 the checker accepts "give its hash" for a read without one, if other bytes were sent
  to that key in a race or after a fault. Wrong bytes are still a violation.
- For a while, runs with 18 seeds did not use `--protocol ordered`, which makes 18 passes. Under this
  load they took up to 126 s. None had failed, and they are back.
- Its own three violations: a port that a sibling's child still held between fork and exec, and two
  servers hit by SIGHUP when the shell that started the harness ended.
- It got stricter twice: full disks stay full, and calls must end while one server stays down.

## A second look at changed tests

Each test that was changed after it had failed was reviewed apart from the change.

| Change | Verdict | Done |
|---|---|---|
| The checker accepts "give its hash" | Weaker, and rightly: two variants cannot be told apart without consensus. Wrong bytes and reads by hash are judged as before. But even bytes sent *after* the read excused it | Only earlier bytes do now, and the promises list the limit. Any earlier fault still counts, however old |
| No `ordered` with 18 seeds | The test was not wrong, only slow | Restored. The verdict counts the `ordered` and model-cost runs that a fault hit |
| The store's votes and `settle_dispute` | Every acknowledgement still follows two fsyncs, and no ballot discards bytes. But the stated limit on sending again was too narrow: see below | The limit is corrected, and has a test |
| The store's simulation: a disk armed to fail before boot | The test was wrong. A restart disarms the disk, and healing restarts a failed one. Armed failures still hit running servers, and durability is read from the disks. The two fixes predate the first commit, so only the result could be reviewed | 10,000 seeds pass with finding 5's fix in the upload path |
| The HTTP test of two servers on one machine | Its set-up was wrong once creating a trace refused first. Its replacement no longer checked the store's own refusal | A store test does |
| The judging of seeded stalls | Sound: it asks about the step and the wait that the generator shows were lengthened most. But its 1% tolerance came from the answer under test, and a decoy that gave nothing back could pass | Both closed. Seeds 373 and 958 were real misses of `why`, [now fixed](finding-the-origin.md), and all 1,000 pass |
| 2 µs of slack for halved bandwidth | Not as strict. It was five times the whole change on `ocean`, and 24% on `coupled`, which had not missed | 1% again, but for the two misses, held to 10% and 11%. They remain, and [accuracy.md](../docs/accuracy.md) says so |
| No one-event windows in the graph's wait tests | With them, 2 of 11 tests fail, on the limit that a partner is not seen across two windows' ends. Real windows aim at 8 calls a rank or more, so this is rarer there, but it is a limit of the system | Not fixed. [graph.md](../docs/graph.md) states it, now with its effect |

Acknowledged bytes can be refused after only *one* of their holders is replaced. If the third holder
missed them too, those two can acknowledge other bytes, and the remaining holder is then told to move its
vote. It cannot tell this from a race that its bytes lost. The first bytes stay, and the seal can choose
them. It takes a client that contradicts itself, and the checker already allowed it.

After these changes, on debug builds:

| Clusters | Faults | Runs hit by a fault | `ordered` (with 18 seeds) | Model costs | Violations |
|---|---|---|---|---|---|
| 3, small traces | 171 | 187 | 41 (12) | 46 | 0 |
| 4, with full disks | 277 | 254 | 61 (17) | 50 | 0 |

## The checks can fail

Apply a patch from [paths/](paths) with `git apply`, and run that crate's tests.

| Patch | Caught by |
|---|---|
| `store-without-fsync` | `acknowledged_data_survives_and_work_finishes`, and four more |
| `control-without-fsync` | `nothing_confirmed_is_lost_and_every_run_finishes` |
| `control-without-fence` | The same, and `a_job_whose_leader_is_cut_off_goes_on_from_what_it_saved` |
| `sim-without-tie-break` | `ties_at_cards_fall_alike_however_the_ranks_are_split` |

At first the last one passed all 22 of the engine's tests, the oracle's included. Generated traces
have noise on every block, so two sends almost never want a card in the same nanosecond. The new test
uses random programs whose costs are all multiples of 1 us. It also catches serving ties in order of
arrival. Two more changes pass it: not sorting a card's seats, and comparing places before ranks. In
traces this small a node's ranks seem to lie in rank order anyway.

## Fuzzing

`fuzz/run` gave each target one process under libFuzzer, with overflow checks and 1 GiB. Nothing
panicked, hung or passed that limit, once two leaks and a bad seed in the targets were fixed.

| Target | Seconds | Inputs |
|---|---|---|
| Upload batch | 240 | 15.1 M |
| Chunk | 240 | 13.1 M |
| Tile | 240 | 14.4 M |
| Scenario: flags, TOML and JSON, on to the model | 240 | 4.6 M |
| Raft record files, commands and the catalogue | 240 | 4.0 M |
| A peer's connection, run frames and checkpoints | 240 | 2.7 M |
| Pack and cache files | 180 | 2.4 M |
| Spool | 240 | 372,000 |
| Event table, on to a build and a run | 480 | 95,000 |
| OTF2, on to a build and a run | 480 | 78,000 |

The last two are shallow for their size. The fuzzer also rarely gets past a checksum or zstd, so the
seeded test of tiles damages them inside their compression. The first run of the pack target tested
nothing, because its file had a name that the store never opens. Its flat coverage gave that away.

## On separate machines

Six one-core machines with TLS, and `watch --seconds 185 --size medium` on a seventh. The faults were
three power losses of one machine and one of all six, which drop unsynced writes; two one-way cuts; a
two-way cut; a pause; and a machine destroyed for good.

| Code | Chunks acknowledged | Runs | Answers | Violations |
|---|---|---|---|---|
| `32a4787` | 4,638 | 182 | 468 | 3: the clients had not finished 180 s after the last fault |
| With the fix below | 5,908 | 150 | 418 | 0 |

In the first run nothing read back or answered was wrong. A destroyed machine is silent, where a killed
process refuses, so each call that tried it first lost 4 s: 91 of 538 reads. A client now tries a server
last for 10 s after it was silent. The second run had the same seed, faults, timing and limits, and a
harness that had meanwhile got its `ordered` runs back. Its clients finished in 3.2 s.

## The audit, repeated at the end

`inject --clusters 8 --faults 1000 --full-disks` on release builds, both times with seed 850768. A seed
fixes the choices but not the timing.

| Code | Faults | Chunks acknowledged | Imports | Runs (hit by a fault) | Answers | Violations |
|---|---|---|---|---|---|---|
| `7a6f64a` | 1,022 | 85,099 | 579 | 4,538 (1,916) | 11,887 | **3** |
| `206660a`, with the fix below | 1,029 | 86,135 | 668 | 5,352 (2,231) | 14,275 | 0 |

No chunk, digest or answer differed in either. Between them, a run of the fix was stopped after two
minutes, unjudged, so that the second row could include a change to the graph's windows.

**A deleted run came back under a new id.** A client submitted to a paused server, moved on to another,
got its run and deleted it. When the server woke, 8 or 9 s after it was paused, it passed the submit on.
The key had gone with the run, so this made a run that nobody knew of. The promises listed that as a
limit, but no client can avoid it, so the system was changed and the checker was not. The catalogue now
keeps the keys of the last 10,000 deleted runs, and refuses them. Only one cluster of eight met this, so
the second row alone proves little: `a_retry_that_arrives_after_its_run_was_deleted_makes_no_run` is
the direct test. The fix has had no second reader.

**A question can wait minutes on a cut-off server.** The longest took 124 s in the first row and 73 s in
the second, against a limit of 180 s. In the first, the server needed tiles, and tried each peer in turn
before it rebuilt them. Finding 5's fix covers only uploads and chunk reads. Not fixed.

### What the checker does not hold

| Gap | |
|---|---|
| Promise 5 | Only full disks and retried submits. The queue never fills, and a refusal's numbers need only be present |
| Retries | "Unavailable" and "busy" are retried inside the client and never reach the history |
| Two variants, and "full" | Any earlier fault excuses them, which is wider than the stated limits. 8 and 3 keys took two variants |
| Deletion | A run counts as deleted once the deletion returns, not once another client has seen it gone |
| The reference | It is the same program, so it shows that results repeat, not that they are right |

### Late changes

| Change | Verdict |
|---|---|
| Giving up on a cut-off server (`reach.rs`) | Sound. It drops the work as a crash would, and can only turn it into "unavailable" |
| Trying a silent server last | Right for users, but it weakens the harness. A cluster's clients share the list, so for 10 s all avoid a server that was paused or died in mid-call, just when it is likeliest to be stale. Cut-off servers still answer, and are asked as before. The history names no server, so the loss was not measured. The harness should give each call its own list |
| Failing a run whose graph is stuck | The same rule as the in-memory driver's. No run failed in either row, nor in 30 one-partition runs over five patterns, both costs and both protocols. It came with no test that reaches the failure |

## The audit of 0.2.0

Again apart from the code under test, on one 32-core machine that other work held at a load average of 30
to 610. Four clients were added, and the earlier ones, their scenarios and the limit of 180 s were kept.

| Promise | Now also checked by |
|---|---|
| A run that simulates only what differs has the dense run's timeline | Five local scenarios, with a speed-up and several seeds, against one partition |
| A derived trace outlives its source, and the last to go frees the chunks | One whose source is deleted at the start, and which is built again at the end; pairs deleted in either order |
| A stale server answers nothing stale, and takes nothing for a sealed trace | A client for each server that never moves on |
| A revoked token reads nothing and makes no other | Revoking it while one server is asked to use it |
| `cluster forget` of one server loses nothing | A new fault |
| Once anyone has seen a run gone, it stays gone | A "not found" now counts as the deletion |
| "Full" has a cause | Only a disk that was full in the last 10 s excuses it |

A script, which is not in the suite, did the rest while it killed and paused five servers:

- It upgraded a cluster of 0.1.0 that was killed with 15 runs unfinished, an open trace and a revoked token, and
  compared all with an upgrade without faults.
- It sent 230 runs of one user. Refusals gave 200 of 200, and every run that was taken outlived a kill of all servers.
- It built a trace and a derived one again after both had failed for lack of memory.
- It ran seven local scenarios on 237 million events, and compared digests and answers with `--partitions 3`.
- It built loops of 300 and 40 steps, and compared them with two servers' build.

It once saw a paused server end of SIGHUP, when the shell that had started the script ended. In a session of its own
it found nothing.

### Runs

Four clusters with full disks, and medium traces, but for three clusters and small traces in the second row.

| Code | Seed | Faults | Runs | Answers | Violations |
|---|---|---|---|---|---|
| `4012c91` | 850768 | 122 | 644 | 1,718 | Finding 1 once, and finding 2 in three clusters |
| The same | 4101 | 209 | 926 | 2,382 | Finding 2 in one cluster |
| `179602d` | 850768 | 166 | 470 | 1,313 | Finding 3 once |
| `ef40e00` | 850768 | 451 | 1,679 | 4,481 | 0. The longest run took 178 s |
| `08660a9` | 20252 | 287 | 1,001 | 2,748 | 0 |
| `972fec1` | 850768 | 454 | 1,857 | 4,750 | Finding 4 once, and finding 5 twice |
| The same | 178000 | 287 | 1,177 | 3,098 | Finding 4 once, and finding 6 once |
| `9ceb88e` | 850768 | 205 | 777 | 2,037 | 0 |
| The same | 178000 | 163 | 729 | 1,815 | 0 |

A hang ends its cluster's trial, and calls under way then count as violations too. In no row did a chunk, a
digest or an answer differ.

### Findings

1. **A question whose trace was deleted under it got 409, not 404.** The engine passed on a source's error as
   text. It now keeps its kind.
2. **Runs of 18 seeds on several partitions took over 180 s.** The new engine has no lanes, and its passes went one
   after another, so each paid all its round trips: 7.1 s on three servers, where 0.1.0 took 1.3 s. Small passes now
   go side by side. The machine's load had its share: one run of a single seed took 123 s.
3. **Four kills from outside failed a build** with "it keeps killing servers". [memory.md](memory.md) has the cause
   and the fix. Under a ceiling of 400 MiB that nobody was told of, a build still failed with that cause, after 9 deaths.
4. **A question got 500 when its tiles were lost and its trace was deleted under it.** A failure to get tiles now
   asks whether the trace is still there.
5. **A question was refused for good because a disk was full for a moment,** since making its tiles again takes space.
   It is now "unavailable", so clients wait. Only the harness reaches this.
6. **A deleted trace's name came back as an empty open trace.** A client opened its upload on a paused
   server and moved on. The trace was built and deleted, and 1.8 s later the server woke and passed the call on.
   [late-calls.md](late-calls.md) has the fix.

Findings 4 to 6 each came once or twice in 741 faults, so the last two rows, which are shorter, prove little about
them. The fixes of findings 3 to 5 have had no second reader. The script last ran whole on `972fec1`.

### Slow runs on a crowded machine

The runs that came near 180 s needed no fault. Four servers and four busy loops on two CPUs show it, with 18
seeds in 7 partitions. Other work shared those CPUs, so only large differences count.

| Seconds | `coupled`, 512 ranks | `split`, 256 ranks | `solver`, 64 ranks |
|---|---|---|---|
| Without the busy loops | 0.2 | 0.6 | 0.9 |
| As it was | 5.2 | 57 | over 100 |
| No spinning for frames | 1.9 | 16 | 35 |
| Spinning without a yield | 1.9 | 14 | 35 |
| Chosen: no spinning after a yield has lost the core, and a low priority only for busy threads | 0.8 | 5.8 | 13 |

Such a run is a chain of 20,000 to 40,000 frames. Before each, a thread yielded its core and so lost a whole time
slice, and after each it woke at nice 8, behind every other process. `--protocol ordered` sends ten times the frames,
and still takes 43 to 48 s there, of which 32 s are its own CPU time.

A second cause was guessed by nobody. A server without `--access` read `/proc/net/tcp` for every new connection, to
learn who had opened it. That walks the kernel's whole table, and a fault makes many connections. It was 79% of the
CPU time of three directed faults. With one look-up through sock_diag, the eight fault tests on two CPUs take 72 s of
CPU time instead of 335. After both changes, `a8edfe7` passed 164 faults on two clusters with full disks and seed 178000,
and its longest run took 31 s. The random fault test passed in 57 s on two CPUs that it shared with four busy loops.

### Changed tests

| Change | Verdict | Done |
|---|---|---|
| Random programs give scans their places, since seed 1046 failed | That seed gave all members one false place, so the test was wrong. But tables may leave places out, which was no longer tried | Each program is also built with none |
| The tests of finding steps moved | They had lost `first_step`, and that each rank passes every step in order | Restored |
| A delayed `Ssend` ends 1.5 µs sooner | As exact. The request travels during the stall | |
| The oracle follows the new digest, NIC rule and rounding | Stricter: it compares every event's times, on three layouts. But whole outlines were no longer compared between splits, and messages were counted on one split | Restored |
| Damaged tiles | Ten times the cases, on both parts of a tile. A decoded tile cannot be encoded any more, so bounds replace the round trip | |
| Halved bandwidth | Stricter: 2% and 1%, from 10% and 11%. The recorded events are now compared in the engine's tests, one by one | |
| Blame under jitter loops over seeds | Stricter: at least three runs must be right, not one | |
| Stalls that recur; ranks that leave a collective late; work that moves | The answers changed on purpose, and are checked as exactly or more | |
| Exports that nobody reads | Stricter in statuses, but it no longer read the export that got through | Restored |
| 300 servers lose their leader | Its deadlines were shorter, but so were its watches: 20 s for servers wrongly marked down, where marking can take 30 s, and 45 s for the cut | Both 60 s again, with the shorter deadlines. It passes |
| A resend after other bytes; a folder in use again | Stricter, as their promises are | |
| Every family of recorded calls; `odd.csv` | As exact, with more calls | |
| A local run reads under a fifth of all tiles, where it was half of the dense run's reads | Looser: a fifth is 66% of those. Jitter on a node reads 50.6%, so it still misses the first limit | A sixth, and a 25th for one rank |
| The web view lists another group's stall | The answer changed on purpose, and is checked more exactly | |
| The harness got a sixth scenario | That changed every seed's runs, just after one had failed | Taken out. The new client has local scenarios |

`eight.csv`, the launcher that drops the environment and the other tests of capacity have no earlier version in
the history, so only their present form was read. They assert what their names say. The test of a crash during a
local run does not check that the kill came before the run ended.

## After the new scheduler

Once more apart from the code under test, at a load average of 40 to 200. The harness, its checker and its
limits were left as they were. Every seed was new, and each ran once, with full disks.

| Code | Seed | Clusters | Faults | Runs (hit by a fault) | Answers | Violations |
|---|---|---|---|---|---|---|
| `da6c20b` | 710061 | 3 | 208 | 458 (216) | 1,440 | 0 |
| The same, `watch` over TLS with kills and pauses | 716001 | 1 | 26 | 524 | 1,161 | 0 |
| `5b2fea8` without `diagnose` | 735100 | 2 | 125 | 635 (335) | 1,593 | 0 |
| `5b2fea8` | 736200 | 4 | 453 | 1,805 (793) | 4,827 | 0 |
| The same | 742300 | 4 | 271 | 1,885 (678) | 4,895 | 0 |

Scripts, which are not in the suite, tried what the harness leaves out. Most of their clusters had TLS. The first
five rows last ran on `5b2fea8`, and the others within the hour before it.

| Promise | Tried | Result |
|---|---|---|
| A home of 0.1.0 opens whole | 24 kills during its upgrade | The digests and answers of an upgrade without faults |
| So does a cluster | Five servers killed with 25 runs unfinished, 8 kills of all, changed addresses and 5 more faults | The same, with open traces and tokens. Finding 1 |
| The queue is bounded and durable | 1,250 submits of six users, through 5 faults | 213 refusals, with 200 of 200 or 1,000 of 1,000. The list held exactly the other 1,037 |
| A stale server answers nothing stale | Twelve calls waited at a paused server through a revocation, a deletion and a seal. Ten rounds, in half of which it woke alone | Only 401, 404, 409 and 503 |
| A server that is off is not lost | Eight stopped in a build, and back on shuffled addresses, three of them 20 s late | Reads gave the bytes or 503, and the run its digest |
| A difference goes on from saved work, without cuts too | 450 million events of `split`, 24 faults, up to 7 attempts | All 15 runs had the dense run's digest and answers |
| Totals that other servers add up are right | `waits` and heat maps of 178 million events, with a server paused or killed | All 18 equal. The slowest `waits` took 1.7 s |
| Work keeps to `--memory` | 65,536 and 16,384 ranks on three servers of 384 MiB | The first was refused with figures, and built later with 1 GiB. The second peaked at 289 MiB |

### Findings

1. **A submit that was repeated across an upgrade got 409,** as if its key had been used for another scenario. A
   run's identity includes the model's version. A repeat is now also known by its request.
2. `--json` can differ from the HTTP reply in a fraction's last digit, since the client parses and prints it. Not fixed.

These come from reading, and none is fixed:

- **The memory ledger has no cycle of waits, but it is not fair.** Runs pass a build that waits for room, and that
  build holds the line against large questions. Questions can pass a run likewise. Two tries with 65,536 ranks, 1 GB
  and four clients making runs starved nothing.
- A server that adds up totals for another gets 5 s unless it is marked down, whatever is known of its link. So
  a cut or a slow link can cost `waits` more than the 2 s aimed at.

The refusal of late changes, the look-up of a connection's user, the token checks and the scheduler's backups showed
no fault. A window is accepted from one task only, and the client backs up only reads and keyed submits.

### Changed tests

No fault test lost a limit, a seed or an assertion.

| Change | Verdict |
|---|---|
| The relay can be slow | A cut still holds back bytes and the end of a connection |
| A local run's reads are compared with those of `--costs model` | The same quantity, every whole tile, which `ordered` no longer reads |
| The oracle takes from the fit whether messages have a handshake | Right, since no flag sets that. A seed with such a fit now always runs |
| 3,000 damaged checkpoints, after 1,000 gave 17 refusals against a floor of 20 | The same cases and 2,000 more. The floor is a smaller share now, but it only keeps the test from being empty |

## The audit of 0.3.0

Apart from the code under test, on 14 CPUs of a machine at a load average of 50 to 230. The harness's traces had at most 24
steps and its noise never repeated, so it hardly reached relays or restarts, and it never asked `diagnose`. `--size long` adds those.
In its first mix only 3 of 104 runs were relayed, so one more client now makes only runs with one clock. The other sizes, the checks and the
limit of 180 s were kept. All clusters had full disks, and those with a star had `RIPPLECAST_TEST_TEAM_SIZE=3`.

| Code | Seed | Size | Servers | Faults | Runs (hit by a fault; relayed of those) | Answers | Violations |
|---|---|---|---|---|---|---|---|
| `09e3b9d` | 931000 | medium | 5 and 3 | 150 | 149 (83; 1) | 488 | 0 |
| | 931100 | long | 5 | 71 | 119 (21; 3) | 254 | 0 |
| | 931200 | long | 26* | 82 | 49 (35; 5) | 291 | 0 |
| | 931300 | small | 66 | 40 | 105 (60; 0) | 1,302 | 0 |
| | 931600 | small | 3 and 3 | 153 | 491 (216; 0) | 1,047 | 0 |
| `7f16f93` | 942100 | long | 5 | 73 | 136 (29; 4) | 332 | 0 |
| | 942200 | long | 26* | 47 | 102 (80; 22) | 643 | 0 |
| | 942300 | small | 66 | 49 | 100 (81; 0) | 1,262 | 61, void |
| `dbc9e2e` | 953000 | medium | 5 and 3 | 202 | 416 (215; 0) | 1,101 | 0 |
| | 953100 | long | 5 | 80 | 294 (67; 12) | 625 | 0 |
| | 953300 | long | 66* | 52 | 139 (50; 13) | 1,790 | 0 |
| | 942300 again | small | 66 | 97 | 1,100 (467; 0) | 5,896 | 0 |
| `ef8005c` | 964000 | small | 5, 3, 6 and 4 | 210 | 2,243 (576; 0) | 4,363 | 0 |

The void row is the audit's own error. The trial's `answers` folder was deleted while it ran, so 59 clients panicked and their
calls never ended. The wait for them and an upload under way make 61. The cluster had no unfinished run. The seven directed faults passed on `09e3b9d`.

A script, which is not in the suite, used the command line over TLS. It killed, paused, wiped and rolled back servers, and
compared digests, `diagnose`, `stalls`, `why` and `waits` with an embedded server's. A client for each server asked it about runs that had just
been published or deleted. The traces were `split` with 21 million events, and `ocean` with 117 million in the first row and 38 million in the others.

| Code | Servers, and `--memory` | Faults | Runs (relayed) | Answers | Then | Violations |
|---|---|---|---|---|---|---|
| `09e3b9d` | 10, 1 GiB | 45 | 115 (41) | 345 | A full queue took 1,028 and refused 332 | 0 |
| `09e3b9d`, upgrading 0.2.0 | 5, 1 GiB | 22 | 68 (18) | 204 | Of 12 runs sent just before the upgrade, 11 have the new digests. One had been published, and keeps its summaries | 0 |
| `7f16f93` | 5, 400 MiB | 41 | 97 (22) | 291 | 1,029 and 331 | 0 |
| `dbc9e2e` | 10, 512 MiB | 38 | 113 (35) | 339 | 1,047 and 313 | 0 |

Every refusal gave 200 of 200 or 1,000 of 1,000. After a kill of all servers and a wipe, the list held exactly the runs that were
taken. Most were then cancelled, and the rest had the reference's digest.

### Slow calls

- Runs of `hotspot` took up to 233 s, and the harness waited up to 141 s for them. That one had seven partitions, which send 55,000 frames.
  Without faults or the harness's relays such a run takes 3 s, as in 0.2.0, and 0.5 s as the planner would have it. The slowest saved nothing in five attempts.
- Questions took up to 118 s through some twenty faults. Lost tiles are the likely cause, which was not confirmed.

### Changed tests

| Change | Verdict |
|---|---|
| An odd time costs `split` a template in every case, where the new test first expected some to keep it | Sound. Each of its 128 changes costs 1 to 3 of 25 windows, and bytes are compared with a build without templates each time. No odd time goes through a template of `split`, so only `ocean` tests that |
| The digest of periodic noise | As exact, and the model's version has risen since 0.2.0 |
| A mended trace and its twin are compared with `--noise-clock exact` | The same tolerance, and the clock that the test had. Nothing compares them under restarts, which are the default |
| The allocator's delay is 30, not 0; another LZ4 library damages tiles; new arguments | As strict |
| An eighth local scenario; copysets in the store's simulation; a wipe and a move in the control plane's | Stricter. The old cases stay, though a seed that draws the new fault now goes on differently |
| The test of keeping a core that only agents fill | Went with its feature |
| Two delays that merge; the ranks of an imbalance; waits of an old run | The answers changed on purpose, and are checked as exactly or more |
| Task farms may be mispriced | Stricter, as they were exempt |
| A rank that is a tenth slower has 40 seeds, not 200 | The same shares, and now end to end, but a weaker sample |
| A rank that loses in bursts | Checks the order in `diagnose` instead. That bursts alone name no slow rank is implied, but no longer asserted |
| Lengths that scatter evenly | Looser. It asserts that no step is long, and no longer the usual length |

## The audit of 0.3.0, repeated

After resumed builds, ousting, spares, strips, chunks of version 3 and questions from programs. Apart from the code under test, on 12 CPUs
of a machine at a load average of 30 to 170. Nothing in the harness was changed, and no seed was run twice. All clusters had full disks, and those
with a star had `RIPPLECAST_TEST_TEAM_SIZE=3`. `0284439` differs from `42ea672` in how the queue counts its places.

| Code | Seed | Size | Servers | Faults | Runs (hit by a fault; relayed of those) | Answers | Violations |
|---|---|---|---|---|---|---|---|
| `7fde95d` | 1071100 | long | 5 | 56 | 112 (75; 27) | 255 | 0 |
| | 1071200 | long | 26* | 24 | 148 (28; 6) | 949 | 0 |
| `42ea672` | 1082000 | medium | 5 and 3 | 255 | 1,536 (605; 0) | 3,334 | 0 |
| | 1082100 | long | 5 | 92 | 495 (181; 41) | 991 | 0 |
| | 1082200 | long | 26* | 128 | 324 (170; 42) | 1,839 | 0 |
| | 1082300 | small | 66 | 117 | 579 (290; 0) | 5,460 | 0 |
| `0284439` | 1093000 | small | 5 and 3 | 150 | 1,224 (479; 0) | 2,228 | 0 |
| | 1093200 | long | 26* | 47 | 150 (68; 20) | 732 | 0 |

The seven directed faults passed on `42ea672`. The whole cluster from one seed:

| Code | Check | Seeds | Result |
|---|---|---|---|
| `7fde95d` | `promises` | 710000..710064 | No violation in 526 faults |
| `42ea672` | `promises` | 820000..820256, and 823000..823008 on 26 servers | None in 2,088 and 62 faults, with 218 refusals for a full queue or disk |
| | `delays` | 8100..8262 | All pass. The worst loses 1.94 s of the 2 allowed |
| | `losses`; `outage` | 8300..8306; 8300..8302 | All pass, and lose at most 1.53 s; 0.88 s |
| `0284439` | `promises` | 830000..830096 | None in 768 faults, but only one such refusal |

The suite's own seeds found what these missed at `42ea672`: a refusal at 201 of 200 places, mended in `5d20fd1`. At `0284439` one user then filled the queue of
three servers by hand, with a build pending and through a kill of all. All 60 refusals gave 200 of 200, and all 204 runs that were taken were listed.

The harness's traces are generated, and have at most 64 shards. So a script, which is not in the suite, used the command line on ten servers with `RIPPLECAST_TEST_DELAY_US=2000`. It kept
importing `ocean` on 65,536 ranks, `split-uncut` on 16,384, an irregular table and a real recording, while it killed or paused one or two servers, killed all, or removed a cache.
At `42ea672`, through 46 faults, 29 builds, 85 runs and 212 answers equalled an embedded server's. 22 runs were relayed, with lags of 0.1 to 0.4.
Under those faults the slowest import took 64 s, and the slowest `why` 39 s.

Nothing recorded shows how often a build was resumed or a spare was read. Only their results are checked. No graph was read through a proxy among over 66 servers.

### Upgrades

Homes written by `9e84fc9` and `01bac7c` open whole: traces, runs, summaries, and exports to the byte, but for sizes of 0.

| Found | Now |
|---|---|
| A collective's size of 0 is exported as unknown: 10,665 of 1,186,655 rows of FD4, in that cell alone. The upgraded trace and a new import predict differently | Meant, and now in the manual |
| Importing an irregular table again is refused as a conflict even if the trace is finished. The trace is unharmed, but the message suggests deleting it | In the manual, which named only unfinished ones |
| `01bac7c` kept no fingerprint, so a table that it imported or began is refused as another trace. So is FD4 from `9e84fc9`, whose fingerprint has changed | Delete it, or use another name |
| Half the ranks in version 2, and the rest sent later in version 3, make one trace | |

### Changed tests

Since `8d6db6b`. No fault test lost a limit, a seed or an assertion.

| Change | Verdict |
|---|---|
| A full queue's refusal must give the promised limit exactly; the wiped server starts with and without its flag | Stricter |
| 195 clean runs, not 194; farms may not be mispriced; more seeds once missed; under 70 peers, not 100; spells with and without peers | Stricter |
| Sweeps are compared whole and in strips; damaged slices have two kinds of window and twice the seeds | Stricter |
| An empty member holds nobody, and runs are told what the trace shows | The behaviour changed on purpose. The same cases are checked as exactly, with three messages in place of two |
| A segment has 11 slabs, not 17 | Follows larger slabs. The last one's end is now exact |
| A finding's gain is checked with all its flags, not the first | The same equality |
| New arguments and types | As strict |
