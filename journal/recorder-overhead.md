# The recorder's overhead, release by release

## 0.3.0 and 0.4.0

Traced and untraced runs alternate, on an idle 32-core EPYC virtual machine. Each figure is the median
of three medians, with the lowest and the highest, of 5 pairs each for the calls and 7 for the solver.
[Accuracy](../docs/accuracy.md) has the predictions.

```sh
benches/recorder/measure.py target/release/ripplecast calls 5 8
benches/recorder/measure.py target/release/ripplecast solver 7 8
```

| Work | Untraced, ns a call | Added |
|---|---|---|
| Nothing but calls, Open MPI | 42 (41 to 42) | 120 (117 to 146) ns |
| Nothing but calls, MPICH | 29 (29 to 35) | 129 (128 to 144) ns |
| A solver, 4 ranks on 5 cores | 816 (766 to 900) | 26 (17 to 42) % |
| The same on 4 cores | 996 (987 to 1,304) | 30 (24 to 36) % |

The first two rows are one rank, with cores to spare. The solver makes about a million calls a second
a rank, which nearly fills the one spare core with four agents. Its loss depends on the host: a second such
machine gave 13 (13 to 15) % on 5 cores and 35 (30 to 38) % on 4, in sets of 5 pairs.

Those are 0.3.0's figures. Taking turns with it, in three sets of 3 pairs, this release added 168 (133 to 189) ns
under Open MPI for its 143 (143 to 155), and 167 for 166 under MPICH. The solver lost 27 and 42%, for 31 and 41%.

Each reading of the kernel's counts adds about 4 us, so at most 0.2% to a rank that computes. After
a sleep, with cold caches, it took 25 us. An idle agent uses under 0.5% of a core.

## 0.5.0

The slot for each call adds 3 ns to the library's time: 66.3 to 73.7 ns a call (median 67.3) for 0.4.0's 63.4 to 65.4 (64.2). That is the thread's processor time in
the best of 200 rounds of `Irecv`, `Isend`, `Waitall` and `Allreduce` on one rank of MPICH, in five alternating runs on a busy machine.

The agent took 167 to 210 ns of processor time for each of those calls, built without link-time optimisation, and 0.4.0's release 93 to 114 (four alternating runs of 8 million calls).
Leaving out the counts for reports gave 144 to 162 for 176 to 198, so they cost about 37 ns. A small cache in front of the table of longest stays took back about 12.
The rest came with the shared timeline or the build's settings, which were not measured apart.

### Rank and agent on one core

The aim was a third of 0.4.0's cost, and it is missed: this release costs about half as much again. The figures are the time added to a call of `Irecv`, `Isend` and
`Waitall` under Open MPI, in the best window of 450,000 calls in 5 to 20 alternating runs. The machine was overloaded, and the worst runs took twice as long.

| Build | Added, ns a call |
|---|---|
| 0.4.0 | 135 |
| With reports, the shared timeline and call paths | 242 |
| The same, with requests counted in place and the path to the chunk inlined | 214 |
| The same, with the timeline's usual case in registers and a thread's own cache of sites | 207 |

The hottest instructions were wide loads of structures that had just been stored field by field, so the guess was that those stalls were most of the cost. Removing them gave only 14%.
The profile is now flat: about 50 ns in the library and 160 in the agent, which follows each request three times, by handle, in the timeline and for reports.
A third needs another design, which the next section has: recognise that a run of records repeats the last turn of a loop, and append only its times.
The solver and EZTrace were not measured, for want of an idle machine.

### Repeats

**The floor.** The cycle counter takes 11.2 ns on this machine, so two readings are 22.4. Coding two times into a chunk is about 6 more.
The agent's 160 ns went into finding out again, call by call, what the same calls had come to a moment before.

| Option | Why not, or why |
|---|---|
| A second, lean matcher for ranks with one thread | MPI's rules would be written twice, and open requests would have to move between the two. Not built |
| The rank compares its arguments and writes a tiny record | It moves the comparison and saves none, and the rank would hold the state. Not built |
| An automaton whose states are the sets of open requests | It would also serve requests that always overlap, but every miss must rebuild the plain path's state. Not built |
| **Remember what the plain path made of each *exchange*, a run of calls that completes its own requests** | The plain path's state is the same before and after, so either way can follow the other. No rule is written twice |

These are profiles of `calls.c` on an overloaded machine, in ns of processor time a call. Its speed varied up to twofold, so only figures of one
row compare well: MPI's own messaging layer is the yardstick.

| Design | Library | Agent | MPI |
|---|---|---|---|
| 0.4.0 | 103 | 174 | 33 |
| 1. Make a key of each exchange, and look it up | 86 | 64 | 24 |
| 2. Foresee the next exchange from the last eight, and compare its words under a mask. A leaner library. Chunks coded with `lzcnt` | 73 | 41 | 20 |
| The same, with the library's record in registers, and two times coded at once | 46 | 32 | 16 |

The first design loads its key wide just after storing it word by word. The library now has a copy of its path for each of the four commonest
families, passes only their own arguments, and remembers the sizes of predefined datatypes. Half of its samples are on the cycle counter.

Rank and agent on one core (`benches/recorder/cost.py`, at a load of 150, before the last row), in ns added to a call:

| | This design | 0.4.0 | EZTrace 2.0 |
|---|---|---|---|
| Best window | 53 | 135 | 159 |
| Whole runs, two each | 52 and 72 | 152 and 229 | 243 and 255 |
| A new tag each round, best window | 272 | 189 | 144 |

So an exchange that never repeats was now far dearer than in 0.4.0. A second table, whose keys leave sizes and tags out, took that agent from 430 to 238 ns
in a profile, beside 0.4.0's 241. In five whole runs a call then took 322 to 380 ns, and 329 to 351 under 0.4.0. The rest is each event's new shape in the chunk.

Under `MPI_THREAD_MULTIPLE`, every call was announced before it began, which kept the timeline ready for races and would have ruled repeats out for
mpi4py. Announcements now start when a second thread makes its first call.

**What the random programs found.** A report lists the 256 counters that were used last. Giving all of an exchange's counters its end as their time chose
other ones, so counters now go by turns. One difference is left: when a second thread appears, the timeline merges the main thread's polls that it still holds, and it now holds fewer.

**Where it stands.** The aim of a third is missed. This is the processor time of the library and the agent together, with the agent's kernel time, in three
alternating profiles at a load of about 130. The cycle counter took about half as long again there, which weighs on this design most.

| Work | This design | 0.4.0 |
|---|---|---|
| A loop, ns a call | 83, 90, 94 | 180, 191, 228 |
| A new tag each round | 234, 256, 258 | 282, 307, 323 |
| A receive that is always posted one round ahead | 235, 266, 267 | 177, 197, 198 |
| hypre on 3 ranks (`multigrid 16 2000`), ms of the agents | 404, 449, 490 | 961, 984, 1,044 |
| The same, ms of the library, with the set-up's polls | 403, 448, 519 | 408, 428, 499 |

So within a real solver the leaner library showed no gain. Its profile there is flat, with a third on the cycle counter and some on misses in the ring and the table of sites.
An earlier set with new tags gave 245 to 292 beside 252 to 273. The first two rows had a change that kept events in registers on the plain path, where a profile showed stalled loads. It gained nothing on the third, and was dropped.
The solver's slowdown cannot be measured at such a load: its untraced runs differed twofold.

**Left.** Requests that always overlap the next ones, waits in a random order and calls on several threads take the plain path, which is a third dearer than 0.4.0's.
A record is 64 bytes, of which a repeat needs 8, so the next step is a smaller one, to keep the ring out of the solver's cache.

### Calls that do not repeat

The first run on an idle machine showed that the plain path was worse than "a third dearer": 338 ns a call for 0.4.0's 263 with overlapping requests,
602 for 259 with waits in a random order, and 621 for 375 on two threads.

| Option | Why not, or why |
|---|---|
| Templates of single calls, with the open requests as a state | Random waits for 52 requests have too many states, and it does nothing for threads. Not built |
| **Make the plain path itself cheaper** | It serves all three, and the OTF2 importer shares its timeline |

A profile by function had looked flat. One by inlined frame (`addr2line -i` on each sample) did not. These are the agent's ns a call
in such profiles. The machine was overloaded and its speed moved by a third, so each row is rough.

| What took the time | Change | Before | After |
|---|---|---|---|
| Random waits: learning templates that never came again, and forgetting them | The search has a budget, and pauses for ever longer while it loses | about 150 | under 10 |
| Reports: two hash tables, with an insertion and a removal for each request | Entries stay, behind a small direct table | 36 | 13 to 17 |
| Lists of parts for calls that have one, and requests moved by value | Direct ways for `Isend`, `Irecv` and waits; requests are filled in place | 52 | 16 |
| Checking and finding the shapes of two events for each call | One look-up for the pair | 27 | 13 |
| `VecDeque::push_back`, which was not inlined, and loaded wide what had just been stored narrow | A ring of the timeline's own | 9 | 2 |
| Threads: a binary search over 20,000 cold receives for a place that is nearly always last | Search from the end | 55 | 8 |
| Threads: a scan of all early posts for each call | Only those before the call's end | 35 | under 3 |
| Threads: looking each helper up three times, to ask whether it is in the background | Not until any has given a sign of that | 12 | under 3 |

In the library, a helper thread asked to hand its core over twice in every call, under the lock, for as long as the main thread made none. It now asks once in 16 ms.

The digests of chunks and reports were the same before and after, for 400 random programs, 200 damaged ones, and all seeds of the tests of racing threads.

### A solver's fixed costs

Two untraced runs of hypre differ by 13% on an idle virtual machine, which hides a cost of 2%. So `multigrid` can also take turns within one run.
Every other turn is made inside an attribute's callback, where the library only passes calls on. That leaves out the passing on and the agent's looks, so it reads a little low.

These are samples for each 100 in hypre itself, on 2 ranks of a loaded machine: the median of six alternating runs, with the range.

| | Library | Agent | Agent in the kernel |
|---|---|---|---|
| Before | 2.1 (1.9 to 2.7) | 2.8 (2.6 to 3.3) | 1.1 (0.9 to 1.5) |
| No look at `/proc` in a handover, and the ring starts at its first word after each | 2.0 (1.8 to 2.7) | 2.8 (2.4 to 3.1) | 0.75 (0.6 to 1.1) |

The look was 70 us of each handover, and is gone. Restarting the ring was to keep it in the cache and the TLB, since an eighth of the library's samples were on its stores.
It gained nothing, here or at four times the share of recording, and was dropped. Those stores may be queueing behind MPI's. That also speaks against a smaller record.
So on hypre the library still costs what 0.4.0's did.

Ranks now read their usage just after each multiple of 2 ms, and not 2 ms after their last reading. In a tightly coupled job each reading holds all ranks up, so 32 ranks that
take turns could lose 32 times 0.2%. That is reasoning: its gain was not measured alone.

### On an idle machine

A 32-core EPYC virtual machine, with release builds and Open MPI. Its cores are about half as fast as those of the loaded profiles above.

```sh
python3 benches/recorder/cost.py NEW OLD --only calls --rounds 3
python3 benches/recorder/cost.py NEW OLD --only solver --ranks 8 --rounds 5 --seconds 1.5
```

Medians and ranges, in ns added to a call, with rank and agent on one core. The first column is from before the last two sections' changes, on another such machine, where 0.4.0 took 4 to 15% longer.

| Work | Before | Now | 0.4.0 | EZTrace 2.0 | Now, by the health report |
|---|---|---|---|---|---|
| A loop | 99 | 88 (87 to 89) | 221 (219 to 222) | 210 (210 to 213) | 74 |
| A new tag each round | 342 | 273 (270 to 279) | 304 (301 to 306) | 217 (212 to 218) | 255 |
| Requests that always overlap | 338 | 207 (203 to 207) | 229 (226 to 246) | 214 (211 to 217) | 190 |
| Waits in a random order | 602 | 196 (194 to 197) | 229 (228 to 232) | 195 (187 to 206) | 200 |
| Two calling threads | 621 | 326 (319 to 336) | 360 (348 to 373) | 221 (215 to 236) | 416 |

hypre on 8 ranks and 8 cores, in percent lost:

| | Untraced | Ripplecast | 0.4.0 | EZTrace |
|---|---|---|---|---|
| Now, 243,000 events a second a rank, whole runs | | 4.6 (2.5 to 14.8) | 6.3 (5.2 to 24.1) | 149 (120 to 180) |
| The same, in turns within a run | -0.4 (-2.0 to 3.5) | 5.6 (5.0 to 6.2) | 7.4 (5.1 to 9.3) | |
| Before, 164,000, whole runs | | 8.0 (3.6 to 22.9) | 30 (1 to 42) | 59 (33 to 68) |
| Before, 335,000, on 32 ranks, for which the host had too few cores | | 12 (-5 to 82) | 28 (24 to 45) | 406 (383 to 450) |

| Aim | Outcome |
|---|---|
| Nothing dearer than in 0.4.0 | Met |
| A third of 0.4.0's cost | Missed: 0.40 in a loop, and 0.85 to 0.90 otherwise |
| Half of EZTrace's | Met in a loop and on hypre. Missed for calls that do not repeat |
| 2% at 200,000 events a second | Missed: 5.6% at 243,000 |
| 14% at a million | Not measured: both benchmarks met their time limits before that row. The solver needs more than five minutes. In proportion it would be 23% |

**Left.** The health report gave hypre's recording 2.3%, or 190 ns a call, and the job lost 460. So the recorder's own work is less than half of the loss, and the report now says that it counts only that.
It is silent under 2% of own work, where such a job may have lost 4%. The rest is not explained. The guesses are that a handover lasts as long as its slowest agent, which is one that ends a chunk;
that a rank which enters a collective just before a handover is due makes all pause twice; and that the solver's caches are cold afterwards. A trace's `flush` events can test the first two.

## A million events a second

`cost.py --only solver --ranks 8 --rounds 5 --seconds 1` ran three times at commit decda5d3, for that rate alone and without EZTrace. hypre reached 956,000 to 1,129,000 events a second a rank.
Its medians were 18.6, 15.8 and 18.0% slower, and 38.1, 35.7 and 40.5% under 0.4.0. That misses the aim of 14%. The health report gave 6 to 8%.
