# Threads, samples and start-up

A trace had only calls. Three threads on one core passed for work, most of MITgcm's critical path was "before global_max_r8_", and the time before `MPI_Init` was in no answer.

## Where it is kept

| Option | Why not, or why |
|---|---|
| A measure of each event, as long blocks have | An event is written within milliseconds, and reading a sample's line can take longer. Names would refer to events, which excerpts and gaps renumber |
| Counts by region in each chunk | Smallest, but a rank is often on the path just when it does something unusual, such as output. Its usual mix would be given for that |
| **Samples by time, beside the events** | Chosen. The graph is unchanged, and the reader lays them on the blocks |

The blocks' times are exact, so samples only divide them: a long block by its own, and a region's short ones by all of theirs, those on the path apart. So the functions, MPI and the unsampled rest add up to the path.

Threads' counts are totals so far, so `diagnose` reads one chunk a rank, and only if a counter says that some rank was short of cores.

All figures below are from a 32-core virtual machine at a load of 50 to 140, by `benches/recorder/inside.py`. The timed jobs ran in a session with a higher weight (`/proc/self/autogroup`),
since otherwise three threads got little more than one core between them.

## Samples

Wrapping `read` and `write` would name every file call, but in every process of a job, and would miss the C library's own. So the agent goes by frames and by system calls, from outside.

| Program | Part | Its own timer, s | `profile`, s |
|---|---|---|---|
| LAMMPS, 3 ranks, Open MPI | Pair, all ranks | 5.81 | 5.89 |
| | Neighbour lists | 1.14 | 1.17 |
| Fortran, with no privilege | Formatted output | 2.73 | 2.71 |
| `timed.c`, on the path | A block of 37 ms | 2.24 | 2.40 |
| | Blocks of 0.09 ms and 0.27 ms | 0.52 and 1.61 | 0.44 and 1.71 |

What was wrong at first:

- **Sleep** was 25% low in one run, with each look weighing its own interval. The kernel's counts now give the blocked time, and the looks only say where.
- **Ticks in the kernel** are hidden from a user. They are known by the timer's count. Giving them to the last function that did file I/O put one function's `pwrite` on another's `fprintf`. Giving them to the function on both sides [was wrong too](bugs/profile-blames-the-wrong-function.md), so they have none.
- **The recorder's own reads** of `schedstat` made a rank's time in the kernel pass for file I/O.
- **MITgcm had no lines.** The agent gives `addr2line` one unit at a time, which then took the first unit's addresses from `.debug_aranges`. So no answer had lines from a program's later files, unless their code lay in several sections.

## Shared cores

Waits for a core alone prove nothing on a host with other users, so the job's own threads must outnumber their cores. What strangers took of those cores stays in the prediction.
The main thread's processor time is not what it needs either, since it spins in MPI and at OpenMP's barriers. The samples tell its work from both.

| Job | Shared, s | Spread, s | Error of the gain |
|---|---|---|---|
| GROMACS, three threads on one core, 4 runs | 4.45 to 4.80 | 2.05 | +1% to +6% |
| GROMACS, two ranks of two threads, 1 run | 3.28 | 2.15 | +17% |
| LAMMPS, three ranks on one core that yield while they wait | 4.47 | 1.38 | -25% |
| LAMMPS, two ranks on one core that spin | 2.25 | 0.23 | About -5% |

The last two are of one recording each, and the last is from `run` with like flags. With calls shortened only by the share of waits for a core, they were -38% and -44%.
**The first of them misses the aim of 15%.** A turn of a few milliseconds falls on some blocks and not on others, and the flags shorten all alike, so the replay keeps that scatter. `--balance` does not remove it, since a step has twenty such blocks.
Each block's own time off the processor is in the chunks. A mend that takes it off needs it in the graph. Until then, the range reaches to the run in which no rank would wait: 3.07 s here, for a real gain of 3.09 s.
The 95% that ranks' calls lose comes from these two jobs on one host, and is too much for a job that mostly waits for its network.
On an idle machine, [the gain for threads was too high](bugs/shared-core-gain-too-high.md).

## Cost

Medians of three alternating runs on two ranks, against the recorder without any of this, at 100 samples a second throughout:

| Job | Agents, share of the ranks' time | Spool, kB | The job, s |
|---|---|---|---|
| LAMMPS, Open MPI | 0.98% to 1.61% | 164 to 172 | 8.10 to 8.06 |
| MITgcm with `-g`, MPICH | 1.74% to 2.73% | 1,627 to 1,637 | 7.51 to 7.59 |

The agents' time comes out of the job only if no core is idle. A loop that reads the clock lost 0.3 to 0.5 points more to short interruptions. Together that could pass 1%, so sampling now halves after 3 s.

With that, on an idle machine, `2ea293d4` and `c611380e` took turns six times each. The table has the middle one of three pairs' means, and the range of all six.

| Job | Agents, share of the ranks' time | Spool, kB | The job, s |
|---|---|---|---|
| LAMMPS, 8 ranks, Open MPI | 1.01% (0.95 to 1.05) to 1.38% (1.30 to 1.45) | 6,225 to 6,266 | 18.2 (16.0 to 19.4) to 18.6 (18.0 to 19.2) |
| ScaLAPACK's LU, 4 ranks, MPICH | 1.44% (1.31 to 1.56) to 1.75% (1.68 to 1.86) | 2,821 to 2,845 | 9.0 (8.3 to 10.6) to 8.9 (8.2 to 11.0) |

So the agents take 0.3 to 0.4 points more, and the trace grows by about 1%. The jobs' own scatter is too wide to show a change of 1%.
A job with few events pays more in bytes, since it keeps six samples a second in any case.

## Limits

`profile` follows the path and reads every chunk twice on the one server that answers, so its time grows with the trace. It has not been timed on a large one. Only the main thread is sampled.
On two cores, which two ranks shared with their agents, `timed.c`'s parts were over 8% of the path off its timers in nine tries of nine. A killed job's shared cores were not the first finding in five of six, beside three servers. The first is [traced](bugs/two-cores-profile-is-off.md).
And the test that waits for `watch` to name one of three recorded ranks as slow did not end in 100 s there. None of the three was traced. The tests make those checks only with six cores or more.
`watch` diagnoses excerpts, which do not look for shared cores. A snapshot does.
