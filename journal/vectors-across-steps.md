# Vectors across ranks, or across steps

**Problem.** A vector can hold 16 ranks of one step, or one rank in 16 steps. The engine does the first, and
we had only argued against the second.

`steps` in [paths/engine-designs](paths/engine-designs) has both, in one bare AVX-512 kernel that does the recurrence
and adds up waiting. It reads a graph's stored programs and splits them at the cuts into *sections*. Across steps,
the lanes are sections with the same wiring, so there are no masks and no gathers. Both designs give the
recorded time of every window's cut, and the same waiting.

Milliseconds of CPU time, the best of five in turn, on one Zen 5 core of a loaded machine. Times are unpacked
beforehand for both, and a batch of 16 sections stays in the cache if it fits.

| Trace | Sections, wirings | Lanes: ranks, steps | Across ranks | Across steps | The same two, full batches only | Turning the times | The whole engine |
|---|---|---|---|---|---|---|---|
| `ocean`, 65,536 ranks, 48 steps | 49, 3 | 15.6, 11.9 | **58** | 85 | 38, 41 | 154 | 295 |
| `solver`, 65,536 ranks, 2 steps | 368, 5 | 16.0, 13.2 | **130** | 190 | 122, 151 | 429 | 590 |
| `ocean`, 4,096 ranks, 200 steps | 201, 3 | 15.4, 14.3 | 24 | **19** | 23, 17 | 67 | 62 |
| `solver`, 4,096 ranks, 10 steps | 1,322, 6 | 16.0, 15.0 | 17 | **10** | 16, 9 | 95 | 104 |
| MITgcm, 12 ranks | 2,321, 51 | 2.9, 4.8 | 0.90 | **0.32** | 0.71, 0.08 | 1.5 | 11 |
| LAMMPS, 8 ranks | 96, 16 | 1.0, 1.0 | 0.84 | **0.65** | 0.01, 0.00 | 0.6 | 12 |

**Vectors stay across ranks.**

- At 65,536 ranks they are faster. Across steps the state is 16 times as large: 73 MB for `ocean`.
- At 4,096 ranks, across steps wins by 1.3 to 1.6 times in the bare kernel. That saves 5 to 6 ms of a run of 62
  to 104, most of which is unpacking, causes, totals and the digest.
- It wins nine times over on the iterations of MITgcm's solver, but such a run takes 11 ms.
- In LAMMPS nearly all the work is in sections whose wiring occurs once, so only one lane is full. Its gain is from
  having no masks. Across ranks has one lane too, as so small a trace gets a shard for each rank.
- Turning the times costs more than any gain, so the build would have to store them turned. A question about one
  step would then read 16.
- Noise runs on from section to section within a segment, so under jitter the lanes would have to be whole
  segments with the same wiring. `solver`'s never are.

Wrong guesses: we expected recordings never to repeat their wiring, and MITgcm's does, 45 times on average. And our
first figures had across steps 3.2 to 4 times faster on full batches of both patterns. Across ranks then read a
copy of the wiring for each section, which the engine does not, and expanded full vectors as if they were masked.
