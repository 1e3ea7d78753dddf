# Finding steps in a trace that marks none

## The problem

Every answer is by step, and many traces mark none. The finder has to run on each rank alone, in
bounded memory, and still give all ranks the same number of steps. It runs in the graph build, so
that it serves OTF2, tables and recordings alike.

## What does not work

- **Cutting at a collective.** LAMMPS has one every 50 steps, and MITgcm over 100 in each.
- **Counting single calls.** On 8 ranks LAMMPS sends to each neighbour four times a step with tag 0.
  Only a run of calls, such as "to z, then to y", comes once.
- **Evenness of elapsed time.** One 300 ms stall among 5 ms steps makes the true period look the
  least even, on every rank. A rank's own work shows the stall on one rank only, and the median over
  ranks ignores that.

So each rank counts runs of 1, 3, 9, 27 and 81 calls, and the ranks agree on a *count*, not on a run:
peers differ from rank to rank, and the number of steps does not.

## Choosing among the counts

Loops nest, and nothing in a trace says which one its author calls a step. LAMMPS (a step, with a
rebuild every 20) has the same form as a solver (an iteration, with a step every 100). What differs is
how the work is spread.

| Measure of evenness | LAMMPS, 8 ranks | LAMMPS, 4 ranks | Outcome |
|---|---|---|---|
| mean² / mean of squares, at least 0.55 | 0.58: 251 steps | under 0.55: 49 steps, not 2,501 | The rebuild steps are five times as long, and squares punish that |
| (mean of roots)² / mean, at least 0.8, with the first as a weak guard | 251 steps | 0.93: 2,501 steps | Chosen. The solver's iteration scores 0.49 |

Four more rules each came from a miss:

- `split` gave 4,800 steps for 40, since its exchanges are evenly spaced. But only 64% of its work
  follows calls that recur so often, against 95% for LAMMPS. The bar is 70%.
- It then gave 4, by moving up to a collective that comes every 10 steps. That move is meant for
  several halos and one allreduce a step, and now spans at most 8 periods.
- `solver` gave 39, since long runs miss the first step and outvoted the short ones. A slightly higher
  count now wins if it is as even.
- A loop of two unlike sums gave 34 steps for 30. A run of 27 calls recurs 26 times less than a single
  call, and so looked like a longer period. Periods are now compared by their length in calls.

The thresholds were set on the five generator patterns and the real traces that the tests use, so
those results flatter the finder. It gives 997 for a Jacobi solver's 1,000 iterations, and for HPCC,
which has no steps, a count that means nothing. That is why the report states what was found, and how to
override it.

## Solvers, and loops with no call of their own

Nine PETSc runs of 60 time steps gave 72, 63, 63, 240, 31, 65, 63, 425 and 60. Their counts of marks
showed why. A time step there has no call of its own: it is the same exchanges and sums as the
iterations inside it. But in six of the runs, 88 to 186 marks recurred exactly 59 times. They are the
runs of calls that take in the *seam* between two steps. So a mark with a whole step's calls before its
first recurrence and after its last now counts for one step more.

| Rule | The miss behind it |
|---|---|
| Among nearly equal counts, take the one with most marks. A higher one wins only if its shortest period is as long, and its extra steps are those that longer marks miss | 63 for 60, from calls that start-up makes too; 1,009 for 1,000, from a child region in every 103rd step |
| A loop that is mostly sums is a piece of a longer one with a seam, unless that has calls of its own at a fixed period | 425 iterations for 60 steps |
| A loop in which the rank hardly ever waits is no step | 8 steps in two rounds of 8 sends and 8 receives |
| A count with no message of its own needs many marks | 1,676 for PETSc's 60, and 414 for FD4's 201 |
| Phases that take turns are one step only if the shorter is not whole by itself | Output in every second step joined the steps in pairs |
| A rank keeps its best marked periods as well as its evenest | A throttled GROMACS rank lost the count that the other five took |
| Ranks that make the same loop unequally often, with no collective, are one step | A task farm's stalled worker became a group of its own |

Wrong guesses: letting each set of ranks with the same regions choose first split GROMACS into 402, 198
and 201 steps, and LAMMPS into 59 and 39, since two ranks have too little to go on. They now only leave
the common count for one that divides it. Asking a loop to hold three quarters of the calls, to be rid
of HPCC's meaningless count, lost a real stencil's steps and kept HPCC's.

Seven of the nine runs now give 60. One with an adaptive step gives 63, and one with four like stages
240. Of five runs made afterwards, one was right and one off by one; two had like stages, and one gave
4,238, its Newton solves varying from 1 to 16 rounds. On 351 random programs with a time loop, from seeds
that the rules were not set on, the count is right for 340. Seven of the rest are halo loops,
and four are solvers.

This is more rules than one would like, and they are still guesses about what an author calls a step.
That is the case for letting the user say: see [step groups](step-groups.md).

## HPCC, and more of PETSc

HPCC got 8 steps of 2.2 ms from the release and 9 of 16.6 ms later. Both were invented. They are the rounds of its
latency benchmark, which makes most of the calls in 4% of the time, and the ninth swallowed the whole bandwidth
benchmark. Each repair uncovered the next invention:

| Rule | Then found |
|---|---|
| Leave out the longest period when judging a loop's share | 9, as before: the long phase lies after the loop |
| A loop must hold a quarter of the activity (time, with each pause cut to 1 ms) | 4, in another benchmark; and 6 for a short Euler run's 60, whose set-up is the busier |
| **Only what follows the loop counts against it**, since set-up is often long | |
| **A count with no message of its own is backed only by counts near it**, and is no last resort | 1; and a Jacobi solver's 997 became its true 1,000 |

Twenty-two new PETSc runs (eleven methods, on the heat equation and on a reaction-diffusion problem) showed that
"seven of nine" had flattered the finder: 6 were right, and 2 more counted rejected steps. The wrong counts had
one thing in common. They had 4 to 6 marks, and their rounds ran from 12 calls to 54, or from 17 to 293. Passing
over such a loop for a well-marked longer one gave 8 right and 5 near. The rule was set on those same runs.
Where stages and iterations repeat at a fixed period inside a step with a call of its own, the trace looks just
like steps with periodic output, and they are still taken for steps. The counts of 444 random programs did not change.

## Calls before timing

Users met 12,000 steps for Meep's 4,000, 226 for CP2K's 12 and 8,001 for icoFoam's 4,000. New recordings were
worse: 231,624 for icoFoam, and 22 for Meep's 2,000. The first guess was that the rules chose badly among the
loops. But in each case the true loop was *not on the list*, or was not called a loop, for three reasons.

| Cause | Change | Its gain, in the order made |
|---|---|---|
| `MPI_Waitsome` returns after any number of messages, so no long run of calls recurs | Only the call that completes the requests last posted is a mark | Alone, none: Meep went from 22 to 1. Its loop now had 126 marks, exactly 56 calls apart, but an evenness of 0.61 on a crowded machine |
| Evenness of work is a poor test. Noise spoils it, and icoFoam's steps shrink from 10,360 calls to 356 | *Steadiness*: the sum of the lesser of each two gaps in a row, in calls, over their sum. True steps scored 0.92 or more, and most chance counts 0.2 to 0.85 | Meep 2,000; icoFoam 4,001 |
| A CP2K step has 22,000 calls, so its marks left the table of 16,384 before they came again | A sample by hash is never forgotten, and scaled up when marks are counted | All six ranks have the 13, where three had |

Steadiness also replaced the bound on the longest solve over the shortest, and the number of marks replaced the
bound of 24 calls on an iteration: CP2K's step has 1,767 marks to its iteration's 352, while output adds few.
Two smaller faults were that a loop of set-up counted as lying around a quick main loop (5 for Euler's 60), and
that three solves in a row were three steps (187 for `arkimex`'s 62).

What failed:

- The sample without scaling. Long loops kept 83 marks of 1,700 and short ones all of theirs, so CP2K got 350.
- Steadiness alone as the test of a solve's end. In 4 of 2,000 random programs a chance pattern in the numbers of
  iterations then passed for a step. A steady, well-marked loop now yields only to one with three times its marks.
- Calling a loop a solve if it makes one sum twice. Steps with two like sums and output every second step were joined. It takes three.

| | Before | After |
|---|---|---|
| 23 recordings kept aside, scored once | 14 right | 17, and none lost |
| PETSc's 22 runs, half of them among those | 11 | 16 |
| 2,000 random programs, fresh seeds | 1,906 | 1,911: six gained, and one coupled job lost |

The 23 are other runs, mostly of programs that the rules had seen, so they say little about new programs. Three
of another kind, `rhoCentralFoam`, Quantum ESPRESSO and NWChem, are still wrong. The first has 25 exchanges a
step that differ only in size, and ESPRESSO's true loop is on the list with 7 marks. `rk` and `ssp` show their stages
only in the work between exchanges, such as 12, 4, 4, 4 and 4 us, and no rule looks at that, since periodic output would look the same.

The new sums made the finder about 20% slower. Letting each mark remember which came after it, to save the look-up, brought that to 7%.
Sharing one square root among a call's marks gained nothing. Writing the seven kinds out, with roots in single precision, did the rest:
on eight recordings and one core, three times in turn, 3.84 to 4.03 s against 4.05 to 4.18 s. Regular programs gain 12 to 19%. ESPRESSO and
NWChem, whose marks seldom recur, lose 1 to 19%.

## Rounds that are alike one by one

Twenty-seven new recordings (ten solvers of OpenFOAM, three runs of Quantum ESPRESSO, four of LAMMPS, PETSc again) and the earlier ones
gave 36 right of 48. In six misses the true loop was on the list, and a shorter one passed for a step: 25 exchanges of `rhoCentralFoam`
that differ only in size, or ESPRESSO's Davidson iterations. Evenness let them through, since it is a mean over the whole run, and
has to be lax for LAMMPS' rebuilds.

*Likeness* is the share of rounds whose work is within a quarter of the round before. A stall or output spoils two rounds, and a drift none.

| | Likeness |
|---|---|
| True steps of the first 39 traces, but for a GPU program with no loop around its steps | 0.79 to 1 |
| The loops that were wrongly taken in ESPRESSO and OpenFOAM | 0.02 to 0.42 |

Output in every nth round leaves room for 1 - 2/n. A loop that falls well short of that, inside one whose rounds are alike, is a piece of it.
So is an unsteady count with no call of its own, such as the four solves of `simpleFoam`. That gave five more. Nine of the recordings were made
after this, and seven were right, before it and after. The other two were LAMMPS with frequent rebuilds, where the calls that a rebuild replaces
have more marks than the step's own. Those marks skip rounds, which makes them plainly less steady, and that mended one. The total is 42 of 48.
Of 2,000 random programs, 53 are wrong, as before.

What failed: counting the distinct calls that a loop adds. LAMMPS' rebuild more than doubles them, and ESPRESSO's step adds a twentieth, since both
call through a few library functions. Asking fewer marks of a steady count mended nothing more, and gave HPCC 12 steps. NWChem is still wrong: its
iterations are alike, and its three geometry steps make five solves, too few to tell from chance.
