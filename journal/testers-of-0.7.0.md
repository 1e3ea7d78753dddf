# Testers of 0.7.0, and of the fixes after it

All were models that had not written the code. They used the real binary as separate processes, and showed each find with a control that leaves its trigger out. Each find has its page in [bugs/](bugs).

## On 0.7.0

| Part | What was done | Finds |
|---|---|---|
| The core | 66,573 clients' calls through 86 faults, also with zones, quotas and changed graphs, checked against the promises. Nothing confirmed was lost | 6 |
| The operator's tools | Backups, expiry and upgrades. Three runs of operators' calls under faults (plain, during an upgrade, and to S3) broke no promise | 10 |
| Clients and connectors | Real recorders with three TLS servers, and a Slurm whose hosts have their own clocks | 9 |

| Lead | Outcome |
|---|---|
| A lost pin lets expiry delete data | [It does](bugs/lost-pin-lets-trace-expire.md) |
| Single pauses in a row are noticed ever later | Shown: 2.2 s at first, and 6.3 s for the sixth |
| A trace whose uploader died before its first chunk stays `running` | Shown, and [fixed](bugs/alerts-are-lost-or-false.md) |
| The new prolog removes the spool of a trace that failed on 0.6.0 | [Shown](bugs/prolog-trace-stays-failed-after-upgrade.md) |
| A long job's library is removed after a day | Shown, and [fixed](bugs/recorder-harms-the-job.md) for `record` |
| `float32` times lose digits, and Parquet has no checksums | Shown, and [fixed](bugs/parquet-is-misread.md) |
| A summary of 0.6.0 gives `diff` other figures | 59 of 60 pairs read the same. The other opened a gate, which is [fixed](bugs/gate-misjudges.md) |
| `raft` is set aside while `raft.in-place` holds the log | A pin and a delete held through a recovery, a restore and a copy. A unit test did show [a stale file](bugs/set-aside-log-is-stale.md) |

## On the fixes

| Fixes | Regressions | Other finds | What held |
|---|---|---|---|
| Topologies, backups and the recorder | 4, all in the recorder | 2 | A rolling upgrade and one server's way back, 0.7.0's backups, and C, C++, Fortran and mpi4py under both MPIs |
| Admission of changed graphs, and exchanges | 7: five wrong predictions, one run over `--memory`, and a survey that blocked itself | 4 | 8,166 replies under kills and pauses, mostly repeats, and 15 diagnoses on six servers were those of a home. All 23 runs of 0.7.0 opened |
| `diagnose`, `diff`, found steps, GPUs, Parquet and switches | 3: two in `diff`, one in `diagnose` | 1 | 12 real traces' diagnoses, 45 gates, 135 what-ifs' `why`, 96 ranges with GPUs, and 47 forms of Parquet |
| `advise` and `layout` | 6, all open | 3 | The barrier's condition is true of real jobs with and without wildcards |
| `watch`, and long jobs | 3, all open and in `watch` | 0 | Uneven jobs of up to 148,000 chunks lost none through kills, drains, seals, backups and restores, also beside 0.7.0 |

The regressions of the first three rows are mended, the last being [two figures of exchanges](bugs/exchange-fixes-broke-answers.md) and [the memory that questions about changed graphs ask for](bugs/changed-question-is-slow-near-its-memory.md). Of those second fixes, only `diff`'s and two of the recorder's have had a tester.

Most new tests were not run without their fix. The testers' scripts, which fail on 0.7.0, stand in for that. Times were taken on a saturated machine with development builds, so the fixes' cost to the main job is not known yet.

## On 6774ae92, and the second batch of fixes

| Part | What was done | Finds |
|---|---|---|
| The core | About 79,000 calls through 120 faults, with 1,030 answers compared with a lone server's. A real deadlocked job was watched through ten faults. Nothing confirmed was lost | 4, of which one regression and one run past `--memory` |
| Clients and connectors | 47 real jobs, 30 of them killed, through 82 faults of three TLS servers. 281 `variants` of eight files: only a Paraver `.row` with bare CRs or non-breaking spaces was silently misread | 7, all also in 0.7.0 |
| The operator's tools | 118 backups and 80 restores under faults, and 56 kills of upgrading homes. 100 of 101 shared cases held, ten only when run again, and the other needed the pages, which that build lacked. Of 337 older scripts, 315 held, 19 are known exceptions or need other releases, and three are unsettled: `report`, `kc22` and `kc25` | 5 |

| Fixes | Finds | Regressions among them | What held |
|---|---|---|---|
| The hold on expiry, Slurm, alerts, polling loops and the pages | 7 | 5 | 103 rounds of restart, reboot and rollback, and 64 kills of all servers under writes |
| `layout` and `advise` | 12 | 10 | Of 145 jobs, 11 were wrong, against 42 before and 16 in 0.7.0 |
| Switches, placements and `diagnose` | 9 | 8 | 1,083 jobs with even, uneven or drifting loads lost 7 and gained 3 |
| The recorder and `profile` | 7 | 6 | The spool's backlog lost nothing in eight runs |
| Exchanges, and the cluster | 3 | 2 | Three loads under faults, one of them an upgrade from 0.7.0 |
| `diff`, the gate, GPUs and naming switches | 6 | 6 | `layout` was worse in one of 65 jobs |

Every batch again broke answers that had been right, though each author first scored a generator of their own. The testers varied what the authors had held fixed. Three fixes were undone: the gate's new refusals, naming two slow switches, and `MPI_Finalize` in an error handler. The mends of the other finds have had no tester, but for `layout`'s and `advise`'s.
`kc25` failed four times of four, against one of two on 0.7.0, but that was a development build against a release, on a saturated machine. Servers of `--memory 128MiB` peaked at 190 to 241 MiB on two million tiny chunks. Neither was traced.
