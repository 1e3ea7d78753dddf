# More open bugs

These are known from the journal's pages, from reviews and from testers (models). None has an expected failure or a line of its own in the README yet. Figures are those of 0.7.0, unless the bug is newer.

## Recordings

| When | What happens |
|---|---|
| The program's file system stalls an agent for 30 s, or for 50,000 calls | Those calls have [addresses for regions](bugs/slow-open-unnames-a-rank.md), and a scenario misses them |
| A coroutine that `makecontext` did not make yields within a call | It can be [taken for a jump](bugs/coroutine-taken-for-a-jump.md) |
| A job hides all of the recorder's paths | The job is not recorded |
| An open trace loses chunks through several faults | `cluster status` says healthy until the seal, with a notice only if servers were forgotten |

## Explanations

| When | What happens |
|---|---|
| Most writes are slow, or most ranks lose time | `lost_ns` [leaves out](bugs/lost-ns-omits-losses.md) what only the doubt has |
| A clock jumps within calls | The time is told as time in calls |
| A job has only collectives | No switch is named |
| Ranks share a core | The replay's gain can be a quarter too low, within its range |
| A rank has been slow since the first steps | `watch` can miss it |
| A rank's polling loops may be work | `profile` gives that time to MPI, with no note |
| Several causes meet | In about one pair of runs in ten, `diff` has under 90% on the right ones |
| An output lies once in the steps that two runs have in common | `--max-slowdown` can pass it at up to twice its rate |
| An unmarked trace has unrelated jobs, or added barriers | Its found steps can be far too few or too many |

## Predictions

| When | What happens |
|---|---|
| `--overlap`, `--drop` or `--place` | About 4% [miss both](bugs/new-what-if-ranges-miss.md) a tenth and their range. LAMMPS without barriers was slower than the range in all three real runs |
| `--place` moves a job away from a slow switch | It [keeps that time](bugs/switches-use-one-fit.md), with a note |
| A switch was slow only for a spell, and every wait has a message through it | Mending it [gains little in the figure](bugs/switches-use-one-fit.md). The range holds |
| A node was slow for some steps of `layout`'s first recording, one rank's gather grows with the ranks, or checkpoints differ by day | The range can miss. 0.7.0 had the first right |
| A recording has sweeps of under 10 µs between a ring's calls | `--overlap` [gains 2% too much](bugs/short-sweeps-become-one-exchange.md), also in its range. 0.7.0 was 1% off |
| A GPU's waits were all hidden in the recording | The trace does not say which stream each was for, so the figure can be at the wrong end of its range |
| Kernels are launched by other threads or APIs | They are left out, with a note |
| Quicker work would uncover a write, in OTF2 or Paraver | The range does not allow for it |

## Clusters

| When | What happens |
|---|---|
| A server dies just after another came back | Uploads wait, though a majority is up |
| Two stand-in disks have both taken data, on three machines | Uploads get 503 until an operator acts |
| 400 jobs run on 300 machines, or many servers fail at once | `watch` may never name some slow ranks |
| Faults or a large build have just happened | Questions and runs can take 10 to 150 s |
| A question outgrows its estimate, one rank has nearly all of a long job's chunks, or a holder of a running job has restarted | Memory is used [outside the ledger](bugs/long-jobs-pass-memory.md) |
| 0.7.0 made a `restep` copy, and the disks are full at the upgrade | The copy fails, and expires only once there is room |
| A user with a quota has open traces of many millions of chunks on each server | By extrapolation, counting them takes over 5 s, and new uploads get 503 |
| A card of a web page has failed | Its notice stays until "Try again", though the server is back |
| An export goes through a small server | It is refused, though another has room |
| Two clusters were founded from one folder by 0.5.0 | They take each other's admin token |
| A holder dies while an upload's token is revoked | One frame of that upload can survive |
