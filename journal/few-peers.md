# Few peers, and faults beside a recording's own

This follows [expectation.md](expectation.md). [The books](../docs/diagnose.md#the-loss-table) says how it works now.

## The problem

The judge still gave about one wrong answer in 120 programs, and real recordings on six ranks have large losses of their own,
into which planted faults disappeared. Each miss was read off the table, with the roles and each rank's paces printed beside it.

## What was wrong

| Seen in | Cause | Mend |
|---|---|---|
| Judge 2003359, 2000380, 2002710 | No farm was recognised if a stall left a worker one task, or the master had hundreds of workers | Stalled workers count, and the master's work is set against all workers' |
| 2003414 | A pipeline's last rank was alone in its role. `diagnose` called it a bottleneck, and `why` called its steps healthy | A role's work beyond the busiest other's is booked on the path. The trace cannot tell a slow stage from a heavier one, so it has no origin |
| 2003496 | A wait that cost no step anything was listed from 1% of a step | It needs what any hiccup does |
| 2003685, 2003693 | A check in every fourth step made four steps one | Even rounds of several parts are steps |
| 2005110 | A rank with no partner in one exchange had that work in its next region, and looked slow | The peers' time in regions that it lacks counts |
| 2006139 | Where half of the peers have a region, the middle one has it only in some steps | Regular work is measured against the peers in all steps, or in none |
| 2006758, 2007485 | One to three ranks underestimate their own scatter | A lone rank takes the main role's, and two or three a quarter more |
| 2007346, 2007575, 2008747 | A long wait's chain lost the wave, and the wait was healthy | Ranks that stalled shortly before are candidates |
| 2009158 | More calls on the path were "more work", though no rank made more | They are slow transfers |
| 3000642, 3001713, 2012466 | Under estimated clocks, slack that is only an estimate absorbed a stall | A rank that overruns again and again is the origin, and any other a candidate |
| MITgcm, a shared core | A slight slowness of the network took in one rank's calls of 10 ms | Calls that lost more than the network's are their rank's |
| Quantum ESPRESSO | Its six ranks made three roles of two, by their collectives. A delay of 1.4 s on one pair was a heavy step, and each pair a bottleneck | Roles of under three join those whose work they share |
| 2013069 | That joining took a coupled model of two ranks for a part of the other | They must go through their main region about as often |
| PETSc, GROMACS | Two ranks are often within a factor of 1.5 by chance | Up to four must agree within 15% |
| CP2K, NWChem, MITgcm | A slow network of three steps: steps make unlike calls, and a spell next to the first step took that in | Calls are compared region by region, and such a spell is trimmed |
| Meep, NWChem | A slow rank owned its share of a slow network | Nobody owns slow calls that most ranks have |
| GROMACS, NWChem | Two ranks of one fault hid a part of each other, and their gains came to 60 to 75% of its cost | The second is priced behind the first |
| FD4 | The bound on unpriced losses hid priced ones, and excess that cost nothing was taken off the imbalance | All that is priced is listed, and the deduction is bounded by `lost_ns` |

## Numbers

Faults were planted once, and their graphs kept, so that a change was scored in a minute. These were tuned on.

| After | Faults | Not named | Not priced |
|---|---|---|---|
| The start, in six recordings | 144 | 7 | 16 |
| Roles, and closer likeness for few ranks | 144 | 2 | 13 |
| The same, with CP2K, NWChem and OpenFOAM, and the mends for the judge | 216 | 6 | 22 |
| The network | 216 | 4 | 20 |
| Stretches apart from what lasts throughout, without LAMMPS | 192 | 1 | 18 |
| Twins, without LAMMPS and OpenFOAM | 168 | 1 | 14 |

Then 173 faults with new seeds, in eight of the same recordings. Twins and the rest gained less than on the seeds above:

| | Not named | Not priced | A hit step is healthy | Not in `lost_ns` |
|---|---|---|---|---|
| The start | 7 | 27 | 2 | 28 |
| The end | 3 | 22 | 1 | 30 |

The judge's blocks, each scored before its misses were looked at:

| Seeds | Programs | Wrong rank | False healthy | Cannot tell |
|---|---|---|---|---|
| 2006000 on | 1,000 | 4 | 1 | 6 |
| 2007000 on | 2,000 | 4 | 3 | 14 |
| 2009000 on | 3,000 | 0 | 1 | 19 |
| 2012000 on | 2,000 | 1 | 3 | 10 |
| 2014000 on, stopped for want of cores. The rules at the start miss the same four | About 1,600 | 2 | 2 | 9 |

## Wrong guesses

- **A lower floor where steps were found,** an eighth of it. It mended neither seed: with four steps as one, most steps are hit, and the hit ones are the usual.
- **Any even rounds as steps.** Four like halos and a sum are one step, so the rounds need parts of their own. A loop of one part with a check every
  fourth round is still found as one step.
- **Hysteresis:** half the floor in a step next to one that is over it. Of 96 faults it priced one more and lost the name of another.
- Making each step of a spell an overrun, where the spell itself may be chance. In NWChem it priced none more, and two fewer.
- **One uniform factor for a slow network,** from the calls' paces. Where the usual residual is nothing, that factor is huge, and it took the usual transfers too.
- Joining any pair to ranks that share three quarters of its work. Two coupled models of two ranks then made each other slow.

## Left

- **`lost_ns` moves with the verdict "slow throughout".** A fault that tips another rank over that bar, or makes four of six ranks heavy, moves the
  ideal run by more than a small fault costs. An expectation that is continuous in the loads was not built.
- NWChem's found steps are its iterations, of which every fifth does other work on half of the ranks. Its scatter is then 64%, and hides a rank that is twice as slow.
- Judge 2008457 names one of two ranks for 1.2% of a step, which is its scatter.
- Where two ranks are slowed beside a recording's own slow rank, the lighter is priced behind that one too, and their gains come to 1.6 times the cost (Meep).
- OpenFOAM's first step has a stall on all six ranks, which `stalls` joins. `diagnose` gives half of it to the ranks that are slow anyway, and the rest then gains too little.
- In FD4, hundreds of ranks that are 17 to 26% slower lie within the spread of the loads.
