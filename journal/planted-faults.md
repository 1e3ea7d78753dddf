# Planting faults in real traces

## The problem

Release 0.2.0 passed its judge with no wrong answer in 2,000 programs, and then missed faults in real programs,
one of which cost a third of the run. The judge had two blind spots. Its programs scatter by 4% at most, with no preemption
and no step of several natural lengths. And it doubled each fault until it cost a quarter of a step and 1 ms.

## Choices

| Question | Options | Chosen, and why |
|---|---|---|
| Where a real fault's cost comes from | Two real runs, with and without; a scenario's prediction | The prediction. Two real runs differ by more than a fault of 2% costs. The price is that the engine both plants and prices, so this tests finding and not predicting |
| How large | Fixed sizes, dropping those that cost little; grow to a drawn cost | Grow, by predictions alone. Slack differs so much that a tenth of the run took a rank 18% slower in LAMMPS, and one 147% slower for half the steps in FD4 |
| The recording's own faults | Ignore them; take them off | Take them off. Clean LAMMPS has a finding worth 2.9% on rank 1, which would "name" any small fault planted there |
| A finding with an innocent rank beside the culprit | Named; not named | Not named, since its reader would drain a good node. In OpenFOAM, 0.2.0 says "ranks 1, 3 compute 4% to 62% longer" of a fault on rank 1 |
| What a clean rank "measurably lost" | The product's own excess; sums of the exported rows | The rows, so that the check shares no expectation with what it checks. Only each rank's waiting comes from `waits` |
| FD4 | Whole; 40 steps | 40 steps. Whole, each fault writes and reads 1.6 GB and takes about 15 s |
| Small faults in the judge | Change every seed; a flag; a range of seeds | A range. The seeds that once missed keep their faults (63 were compared byte for byte), and every command works on the new ones unchanged |

## Release 0.2.0

| Traces | Seeds | Faults | Not named | Not priced within 25% | A hit step is healthy |
|---|---|---|---|---|---|
| OpenFOAM, CP2K, LAMMPS, a NEMO-like model, FD4's steps 5..44, `mitgcm-12` and both Score-P traces of LAMMPS | 0..14 | 120 | 22 | 31 | 10 |
| Meep, GROMACS, Quantum ESPRESSO, PETSc, NWChem, a marked NEMO-like and a POP-like model | 1000..1010 | 77 | 7 | 16 | 8 |
| FD4's steps 120..159 | 1000..1029 | 30 | 2 | 4 | 2 |
| `mitgcm-12-stall`, its EZTrace trace, and three public archives | 0..10 | 50 | 6 | 10 | 2 |
| The five generated patterns, on 128 ranks | 0..14 | 75 | 11 | 13 | 3 |
| All | | 352 | 48 | 74 | 25 |

In the first two rows it named 48 of 49 one-off faults. It missed 11 of 31 lasting ones, and priced only 8 of 17 shared
cores, whose loss lies partly in calls. Under the judge, it called 95 of 196 small faults healthy, and none of 204
large ones.

## Does the scorer see wrong answers?

A wrapper spoiled 0.2.0's answers about four one-off faults in the NEMO-like model, one way at a time.

| The wrapper | Failed |
|---|---|
| Sets `lost_ns` to the gain | Nothing |
| Sets `lost_ns` to 0 | "In `lost_ns`", 4 times |
| Sets the total gain to 0 | "Explained", 4 times |
| Doubles each gain | "Priced", 4 times, and all 3 findings of the clean trace |
| Names the next rank | "Named" and "priced", 4 times, and the same 3 |

## Wrong guesses

- One cap on "cannot tell" for all of the suite's seeds. The 24 that once missed have 8 such answers, since doubt is
  how they were mended. The cap now holds for a block that nobody picked, and for large and small faults apart.
- That the clean check would be tight. For a stall it is: 7.9 ms were claimed of 9.1 measured, with 1.3 on an innocent
  rank. Over all of LAMMPS, an innocent rank's scatter sums to more than the findings claim.
