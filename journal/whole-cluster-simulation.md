# One seed runs the whole cluster

**Problem.** The store, the control plane and the scheduler each had a seeded simulation, with the rest as models.
The real server had only the fault harness: minutes of wall time for a few hundred faults, no power loss, and no
failure that could be repeated. The time lost to a fault was measured on a busy machine, and scattered by seconds.

## Where to put the seam

A server is not only async. Partitions, questions and readers are threads that block on channels, on rayon and on
each other's cache entries, and the client is blocking too.

| Option | Outcome |
|---|---|
| Tokio's paused clock, as the store's simulation has, or turmoil | Not built. They own only tasks. A thread that waits for a task stops the clock or races it, and `Memo` holds a lock across such a wait |
| A clock and a spawner as parameters, with blocking work made async | Not built. It rewrites the engine's driver and all of `blame`, and any later `Instant::now()` breaks it silently |
| The disk and the network as parameters, and the rest under the C library, as Shadow does | Chosen |

The binary defines `syscall` (for futexes), `clock_gettime`, `getrandom`, the sleeps and the thread calls. Threads are real, but
one runs at a time. So the product gained three small seams and no second path: `Server::start_on`, `Folder::on_disks` and a
client's `agent`. A pause and a kill are exact, since the threads just get no turn. The harness's clients and checker are reused.
The price is about 600 lines with `unsafe`, in a crate that nothing depends on.

**Work needs to take time,** or no fault would find a job under way. Instructions do not repeat, so a computing thread is
charged for what it allocates. It must pay before it publishes its result: the first plan, to delay the wake-up instead, would
have left the woken runtime deaf meanwhile. So it is preempted inside the allocator, and a kill waits for it to block, since it may
hold a lock that all servers share.

## What kept a seed from repeating

- The control plane's simulation never repeated without `tokio_unstable`. `select!` and `watch` draw from a generator
  that tokio seeds from the system. Here `getrandom` is seeded, for each thread. That simulation is unchanged.
- With clock, threads and random numbers fixed, a seed still parted after 4 virtual seconds. Turning off address randomisation
  was not enough: a thread that had given up its last turn raced the next one for memory. The next now waits for it to be gone, and
  both together repeat, with or without the log. The likely link is `parking_lot`, which hashes a lock's address to decide when to
  hand it over fairly. That was read in its source, and not isolated.
- `/proc` tells a server its resident size, so it reads as missing.

## Cost

CPU seconds in the test profile, on a busy machine.

| Seed | Virtual s | CPU s |
|---|---|---|
| With all of the harness's clients and its `small` traces, mean of 24 | 26 | 30 |
| With half of them, tiny traces and slower cores, mean of 24 | 30 | 4.6 |
| 300 servers | 31 | 53, and 2.5 GB |
| 1,000 servers | 32 | 320, and 7.4 GB |
| One of `delays` | 3 to 8 | 2.2 |

I expected passing the turn to dominate. It was a sixth, and the rest was flat: the engine was simply asked too much.
The first traces also had under 250,000 events, so one server built each. Most seeds now lower that threshold.

## Planted bugs

The patches are in `paths/`, against `cca5646`. Each ran on seeds 0 to 63.

| Patch | Found as |
|---|---|
| `cluster-without-fsync.patch` | 938 violations. The verdict lists the first 30, which are errors with no excuse in seed 2 |
| `cluster-resume-counts-twice.patch`: a run's new attempt does its saved windows again | Wrong digests in 3 seeds |
| `cluster-stale-tokens.patch`: a token is checked against the local catalogue | A revoked token worked in 1 seed |

## What it found

1. **A short cut undid a drain** (seeds 123, 313, 332, 461, 482 and 748 of the first 768). A draining server that was marked down left the
   list once it was covered. It then found itself missing, and joined as a full member. It is now retired when it returns.
2. **Two writes of the identity raced** (seed 527). A wiped first server gave up the cluster that it had founded while an abandoned write of that
   cluster's voters was still going. They shared a draft file, and the server ended. The older write could also have won.

The client that fills the queue first failed seed 37 by its own fault: it cancelled runs that had been published, and never looked at them,
so the checker had no excuse for the refusal. It now awaits every run.

After both mends, seeds 1,280 to 2,303 passed at `b6e68d3`. Seeds 768 to 1,279 had passed between the two. The 10,000 have not been run:
they need about 13 CPU hours in the test profile.

## The 2 s

`delays` first failed 14 of 81 seeds, by up to 1.1 s. The causes below are read from the logs of nine of them, and the remedies are those
that were first thought of. [Others](resuming-builds.md) were [built](ousting-a-slow-leader.md), and all 81 now pass.

| Seeds | Cause | Remedy |
|---|---|---|
| 9, 12, 30; by their aim also 57, 60, 63, 66, 69 | A build's leader is marked down after 2.1 to 2.3 s, where a run's takes 0.9. The new attempt then does every stage again | [A patch](paths/build-checkpoints.patch), never compiled. Stages are functions of their inputs, so two standbys keep their results in memory under that hash |
| 21, 48, 50 | The Raft leader has the slow link, so each commit takes 0.4 to 0.7 s, and a read behind tiles 1.8 s | [Handing over the lead](paths/control-handover.patch), which this simulation can now try |
| 41, 65 | A question waits 1 s for an election, and is then forwarded to the ousted leader, whose silence it has to find again | In the first patch: a leader that kept a call waiting counts as failed |
| 62 | Each of two questions finds the paused server for itself, on different servers | Not designed. A forwarded question could name the servers that its sender knows to be silent |

The 3.1 s that a real build lost to a slow disk did not show: the worst here was 1.4 s. This trace's tiles may be too few for it.

## Written once

The simulation guarded these changes. The same 14 seeds of `delays` failed before and after.

| Was | Now | Left |
|---|---|---|
| Three drivers of the scheduler | `Dispatcher` | A build still has its own leader, which turns stages into tasks |
| Calls until silent in builds, runs, teams, totals, sums and the relay | `Server::call` | Questions keep a silent server's call going, and so watch it apart |
| Hedging in the store, for tiles, slices, sums and questions | `hedge` | |
| Four ways through a build's teams | `Route::ask` | Runs, totals, questions and the store each still form their own tree |
