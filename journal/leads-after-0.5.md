# The leads that were open after 0.5.0

Testers (models) had seen each of these once, or only read it in the code. Each was then tried on the real program, unless its own file says otherwise.

## Bugs

| Lead | Bug |
|---|---|
| A rebuild keeps the old graph's summary | [upgrade-keeps-old-summary](bugs/upgrade-keeps-old-summary.md) |
| `recover` drops a survivor that reads its log slowly | [recover-drops-a-survivor](bugs/recover-drops-a-survivor.md) |
| `collect` without file locks, or with a wrong clock too | [collect-takes-running-job](bugs/collect-takes-running-job.md) |
| A failed last upload warns nobody | [failed-last-upload-warns-nobody](bugs/failed-last-upload-warns-nobody.md) |
| Failed stats in OTF2 archives | [otf2-io-error-changes-the-trace](bugs/otf2-io-error-changes-the-trace.md) |
| An admin's upload token for a user has no groups | [upload-token-has-wrong-groups](bugs/upload-token-has-wrong-groups.md) |
| A list that a proxy cuts | [cut-list-is-not-retried](bugs/cut-list-is-not-retried.md) |
| A `--trim` of nothing changes `stalls` | [idle-trim-invents-stalls](bugs/idle-trim-invents-stalls.md) |
| Stalls that hide each other gain nothing | [hidden-stalls-gain-nothing](bugs/hidden-stalls-gain-nothing.md) |
| High efficiency beside long waits | [efficiency-ignores-waiting](bugs/efficiency-ignores-waiting.md) |
| `stalls` names one of a step's two | [stalls-drops-second-stall-of-a-step](bugs/stalls-drops-second-stall-of-a-step.md) |
| Steps that are numbered in tens | [steps-in-tens-called-periodic](bugs/steps-in-tens-called-periodic.md) |
| `watch` dates a slowdown too late | [watch-dates-fault-by-its-window](bugs/watch-dates-fault-by-its-window.md) |
| A hang in `MPI_Win_start` | [one-sided-hang-blames-waiters](bugs/one-sided-hang-blames-waiters.md) |
| `nodes` merges and splits hosts | [nodes-merges-and-splits-hosts](bugs/nodes-merges-and-splits-hosts.md) |
| Extrae's burst mode | [paraver-burst-mode-is-a-stall](bugs/paraver-burst-mode-is-a-stall.md) |
| Extrae's scaled sizes | [paraver-scaled-sizes-reverse-prediction](bugs/paraver-scaled-sizes-reverse-prediction.md) |
| 32 `steps` at once | [small-servers-pass-memory](bugs/small-servers-pass-memory.md) |
| A restore on one server waits a minute | [restore-on-one-server-waits](bugs/restore-on-one-server-waits.md) |
| `cluster up` with most folders emptied | [up-with-emptied-folders-waits](bugs/up-with-emptied-folders-waits.md) |
| A killed `generate --pace` | [killed-pace-not-repeatable](bugs/killed-pace-not-repeatable.md) |
| Python's own connection dies | [python-hangs-on-dead-connection](bugs/python-hangs-on-dead-connection.md) |

A model that had not written the code showed three more, on a release build of `851f94fb` on a busy 32-core machine.

| Lead | What showed |
|---|---|
| The health report counts under half of the recorder's cost | For dense messages and allreduces it counted 80% or more of the CPU time that the rank gained. But a rank that calls `MPI_Iprobe` between small pieces of work took 14 to 29% more, and the report said nothing. That is [fixed](bugs/probe-cost-unreported.md) |
| 100,000 regions take `diff` past `--memory` | With all regions in each of 6 steps, a server of 512 MiB had 514 during `diff`, but 855 during the import and 936 during `stalls`. A later build took 807 and 888, and 89 for the same rows in 100 regions. It is [fixed](bugs/many-regions-pass-memory.md) |
| `stalls` is slow with 90,000 regions | Each of 1,000 steps had regions of its own, and one of 4 ranks was slower. With 25,000, 50,000 and 100,000 regions, `diagnose` took 1.8, 8.3 and 34 CPU seconds. With the same rows in 100 regions it took under 0.1. [Fixed](bugs/answers-are-quadratic-in-regions.md) |

## Refuted

The first two were tried on 0.5.0, and the rest on `851f94fb`, once each.

| Lead | What was tried |
|---|---|
| Two homes of 0.3.0 share a backup URL | The second was refused 12 times of 12, since an upgrade gives each a tagged id |
| `collect` with only a wrong clock | With working file locks, it left the running job alone |
| 32 `report --against` at once pass `--memory` | On two traces of 150,000 steps, all answered within 22 s, and a server of 512 MiB took 320. That build already has `diff`'s [holding](bugs/small-servers-pass-memory.md) |
| A snapshot of 2,097,152 ranks passes `--memory`, or never ends | A server of 512 MiB refused it, and named the memory that it needs. With a chunk for each rank that took 10 s and 482 MiB. With no chunk it took 225 MiB, and 136 s, whose cause was not traced |
| Rare, long detours are slow on a long trace | Detours of 1 to 600 s took 0.0001 to 1.7% of the time, on up to 400,000 steps or 55 hours. Each run took at most 0.7 CPU seconds, about what common detours take. The 55 hours and `ocean` were as quick on 0.5.0 |
