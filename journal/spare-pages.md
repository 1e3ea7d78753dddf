# Spare pages, and what else a billion events wait for

**Problem.** The four what-ifs of `benches/main_job.py` and their `why`s took 1.76 s, against a target of 1.5. A quarter of the first what-ifs' CPU time was the kernel's.

The allocator gave free pages back after a second, so each what-if began with fresh ones. On four servers and 500 million events, slower halos took 87,000 page faults, and 310 once the pages were kept.
A server already gives spare pages back when it nears its `--memory` or has been idle for 15 to 30 s, so the allocator now waits for that.

Eight servers on 32 otherwise idle virtual CPUs, in turn, on a new cluster for each of three tries:

| | Before | Pages kept |
|---|---|---|
| The four pairs, s | 1.95, 1.53, 1.56 | 1.42, 1.44, 1.53 |
| The kernel's CPU seconds in random jitter | 1.1, 0.9, 1.0 | 0.2, 0.2, 0.3 |
| In periodic jitter | 11.3, 1.2, 1.2 | 0.8, 0.8, 0.9 |
| The largest server's peak, MiB | 1,475, 1,525, 1,544 | 1,694, 1,834, 1,637 |

**The target is still missed.** Those tries all had one seed. The benchmark itself, with seeds 81 to 83 at commit 4adde865, took 1.89, 1.51 and 1.68 s, and 0.4.0 took 23.4, 22.8 and 22.5.
Its periodic runs took 0.80, 0.63 and 0.77 s, at 16 to 19 CPU seconds. We did not find out whether the seeds or fresh pages make that difference.

**Periodic jitter** is 0.44 s of timetables and 0.14 s of the run. Splitting its ranks instead took 1.1 to 1.3 s with 8 partitions, and 0.8 with 32. A timetable takes 12.7 ns an event there and 3.3 on a core of its own, where the engine takes 3.8 and 1.4.
Its profile is mostly waits for memory. Asking ahead for the dials of other shards took the best of 20 tries from 3.76 to 3.61 ns. Dials of bytes would save a quarter of its traffic, and were not built.

**Earlier backups, once more.** On 300 machines the teams of one run end between 0.38 and 0.81 s, and the late ones differ from run to run. So we gave [the scheduler's model](a-runs-fixed-time.md#the-tail) spells of 0.4 s in which one server in 50 goes at a fifth of its speed.

| Model, median ms | 288 servers | 1,008 |
|---|---|---|
| As it is | 685 | 347 |
| Backups at once | 659 | 349 |
| Tasks of at most two windows | 651 | 349 |
| Both | 647 | 352 |

That is too little for twice the tasks, so the scheduler stays. Each pass now logs the task that it waited for last.
In 24 such lines from 300 machines, that task always ran where its tiles lay, and took from 8 to 63 ms a window. So the tail is slow machines, and not fetching.
