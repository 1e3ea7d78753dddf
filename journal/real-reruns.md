# Changes, really made

**The question.** The judge's programs show that the edits of the graph are right. Do the predictions hold for real programs, whose messages cross a real network? One machine has no placement, and a busy one no steady times.

**Method.** Debian's LAMMPS (a melt of 41,472 atoms, 200 steps), GROMACS (6,495 atoms of water with PME, 150 steps) and PETSc 3.18 (20 solves on 1,200 by 900 points), under Open MPI 4.1 over TCP.
Each had 12 ranks on four virtual machines of four cores, with round trips of 1 to 2 ms. All twelve forms were recorded in turn, three times, and predicted with commit `407c166a`.
Each change was made by the program's own switch. The overlap is PETSc's `groppcg`, which also does a little more arithmetic.

A time is the seconds of the program's own loop. A prediction is that plus the predicted change of the whole run, with its range.

| Recorded | What-if | It took | Predicted from each | The changed job took |
|---|---|---|---|---|
| LAMMPS with `timer sync` | `--drop call=barrier` | 14.7, 10.8, 14.0 | 5.7 (5.5 to 5.7), 4.4 (4.3 to 4.4), 5.3 (5.2 to 5.3) | 6.8, 6.7, 8.4 |
| GROMACS with cycle barriers | `--drop call=barrier` | 35.3, 30.2, 61.7 | 4.5 (4.3 to 4.5), 4.5 (4.3 to 4.5), 10.5 (10.0 to 10.5) | 5.5, 4.7, 5.2 |
| LAMMPS with `fix momentum` | `--drop call=allreduce,step=2..` | 4.8, 6.3, 7.7 | 4.1 (4.0 to 4.1), 5.3 (5.1 to 5.3), 6.6 (6.4 to 6.6) | 6.8, 6.7, 8.4 |
| PETSc's Richardson with norms | `--drop call=allreduce,step=1..` | 3.0, 3.9, 2.5 | 1.4 (1.2 to 1.4), 1.6 (1.4 to 1.6), 1.0 (0.9 to 1.0) | 1.2, 1.6, 1.0 |
| PETSc's CG | `--overlap call=allreduce,step=1..` | 5.7, 4.0, 4.6 | 5.3 (5.3 to 5.4), 3.7 (3.7 to 3.8), 4.4 (4.4 to 4.4) | 4.6, 4.2, 4.4 |
| LAMMPS | `--place order=cyclic` | 6.8, 6.7, 8.4 | 7.3 (6.8 to 7.8), 7.3 (6.6 to 8.1), 9.3 (8.4 to 11.1) | 7.3, 4.7, 6.5 |
| LAMMPS, cyclic | `--place order=block` | 7.3, 4.7, 6.5 | 7.2 (6.5 to 7.5), 4.5 (4.1 to 4.8), 6.1 (5.2 to 6.4) | 6.8, 6.7, 8.4 |
| GROMACS | `--place order=cyclic` | 5.5, 4.7, 5.2 | 7.6 (7.2 to 9.0), 7.1 (6.6 to 8.7), 7.4 (7.0 to 8.9) | 9.6, 8.9, 10.0 |
| GROMACS, cyclic | `--place order=block` | 9.6, 8.9, 10.0 | 8.2 (6.1 to 8.4), 7.6 (5.6 to 7.8), 8.6 (6.3 to 8.8) | 5.5, 4.7, 5.2 |
| PETSc's CG | `--place order=cyclic` | 5.7, 4.0, 4.6 | 5.7 (5.5 to 5.8), 4.1 (4.0 to 4.2), 4.7 (4.6 to 4.8) | 5.9, 3.8, 4.0 |
| PETSc's CG, cyclic | `--place order=block` | 5.9, 3.8, 4.0 | 5.9 (5.8 to 6.1), 3.9 (3.9 to 4.0), 4.1 (4.0 to 4.1) | 5.7, 4.0, 4.6 |

**What it shows.**

- **Like runs differ by 20% or more on these machines,** so the aim of 2% cannot be judged. LAMMPS even ran quicker with its added sums than without, in the mean. A range holds the doubts of one trace, and not that scatter.
- **Large gains are foreseen.** GROMACS without its barriers took a seventh of the time, PETSc without norms two fifths, and LAMMPS a half. LAMMPS's gain is overstated: its median was 5.3 s for a real 6.8.
- **GROMACS's placement is missed, both ways and beyond the scatter.** The direction is right, but the change is about half of the real one, and no range holds the real median.
  [Its page](bugs/place-misses-real-reruns.md) has the cause, and what later commits mended.
- Without `--step-count`, a recording of LAMMPS with barriers on three ranks got 8 steps for its 200.

No merge was tried, since none of these programs has a switch for one. Each rank was started on its own machine, and the spools were put together afterwards.
