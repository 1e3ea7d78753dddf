# Checking answers instead of labelling them

## The problem

The judge held answers against the planted fault: a rank that was named and not planted was *invented*, and one with more
work by design was excused by a list. A trace holds load times pace, so those labels demanded what it cannot show, and each
rule that `blame` grew to meet one broke its twin. The judge also planted only faults that peers show. So it scored release
0.4.0 at 99% while that release called a job healthy whose ranks had all slowed by a third.

## Choices

| Question | Options | Chosen, and why |
|---|---|---|
| What truth is | The planted fault; the rows | Both, for different things. The rows decide whether a claim is true, on any trace. The planted fault decides whether the answer is the useful one. Either alone is met by a useless answer: silence is always true, and a list of all ranks always has the culprit |
| What the checker reads | The graph; the export | The export, with a reader, sums and a message matcher of its own. It cannot tell which pauses between polls the build took for waiting, nor how much of a call is, so those are bounds. All other compute is exact |
| How a price is checked | Against the planted fault's cost; by executing the finding's change | The change. The mended run is exported, and the executor runs the program with those lengths. That needs no knowledge of the clause, and is fair where a finding holds two faults or half of one. A mend that is too small would pass, so `lost_ns` must also hold 70% of the faults' true cost |
| How sentences are checked | By templates; by their figures | Each time, share, rank, node, step and count in a sentence must be a field, or a sum or ratio of fields. Templates would have copied `blame`'s wording |
| Where new faults go | All seeds; new seeds | From 20,000,000 on, since tests and this journal name older seeds |

## Release 0.4.0, before any change

Under its own judge, on seeds that were new then:

| Seeds | Asked | Result |
|---|---|---|
| 12000000..12001999 | `stalls`, `why` | 1,985 right, 1 wrong rank, 1 false "healthy", 13 "cannot tell" |
| 12100000..12100999 | `diagnose` | 13 faults missed, 56 mispriced, 3 invented. In one more job a scenario gave back 131.3 ms for a stated 129.9, which ended the count |
| 52000..52050, in four real traces | `benches/planted.py` | Of 204 faults, 2 not named, 15 not priced, 20 not in `lost_ns` |

Under the new scores and with the new faults, on seeds 21000000..21000999. Its answers have no evidence, so no claim was checked.

| Asked | Result |
|---|---|
| `stalls`, `why` | 955 right, 1 wrong rank, 33 false "healthy", 11 "cannot tell" |
| `diagnose`: costly faults | 942 found, 157 missed. 11 jobs led with another fault |
| Prices | 960 within 10%, 47 further off. `lost_ns` was under 70% of the true cost in 92 jobs |
| `exclude` | Wrong in 10 jobs |
| 167 clean jobs | 2 had a fault |

## The checker meets the new answers

Many of its first rejections were its own mistakes, or differences of definition:

| Rejected | Whose | What changed |
|---|---|---|
| A send that waited for `MPI_Mrecv`, or for a later call that moved its transfer on | The checker's | A hop needs the matched message, and any call of the partner's at the release |
| A host with one long stall was not "slower in all its work" | The checker's | It takes each region's middle step, and not its sum |
| "Under 1% was lost" had no field | The checker's | It is held to `lost_ns`. A doctored answer then showed that this check never ran on a sentence that ends in "lost" |
| A rank that runs a region in every second step had half its peers' sum | A definition | Peers count only in the steps in which the rank runs the region |
| A chain's last hop came before the origin's piece, or waited 0 ns | `why`'s | The chain ends at the piece before the release, and such a hop is a `transfer` |
| A finding's clause also took its rank's level | `diagnose`'s | The clause selects its own entries |

Plain jobs that no seed has found more than the seeds did: a stall in a region of its own was "more work" with no rank, a throttled
node among uneven loads had four healthy ones excluded with it, and LAMMPS's neighbour lists led as a fault. All were true statements, so only reading the answers showed them.

## The new answers

| Seeds | Asked | Result |
|---|---|---|
| 30000000..30001999 | `diagnose` | 2,240 faults found, 5 missed. 2,180 prices within 10%, 72 further off. `lost_ns` under 70% in 5 jobs. `exclude` never wrong. 7 of 334 clean jobs had a fault, 6 of them a farm's start-up, since mended. 11 programs had a false claim |
| 30000000..30002499 | `stalls`, `why` | 2,464 right, 11 wrong rank, 13 false "healthy", 12 "cannot tell". 26 programs had a rejected claim |
| 61000..61025, in five real traces | `benches/planted.py` | Of 130 faults, 8 not named, 16 not priced. Four were slower networks that had no finding, which was then mended |
| 62000..62025, the same traces | The same | 3 not named, all in LAMMPS silicon on a busy machine. 16 not priced: 1 in MITgcm, 5 in the melts, 6 in the ocean and 4 in silicon. 8 with a healthy step, 15 not in `lost_ns` |

The aim was 5,000 programs, and the machine had cores for these. Misses of `diagnose` fell from 14% to 0.2%, and false "healthy" from 3.3% to 0.5%.
Wrong ranks rose, from 0.1% to 0.4%. In real traces, prices are no better than they were, and more of the steps that a fault hit are healthy: 8 faults of 130, for 1 of 204.
Two of the five traces are noisier than any of the earlier four, and faults on all ranks are new, so those counts are not strictly alike.
