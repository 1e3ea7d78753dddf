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
