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

Its `diagnose`, on seeds 20004..20603, is in [account.md](account.md), and its other blocks in [judging-answers.md](judging-answers.md).

## Release 0.3.0: the books

The scores of [the books](account.md), taken by someone who wrote none of them. Each block was scored once, and nothing was
changed for it. **Every aim but "cannot tell" and the clean check was missed.**

| Block | Commit | Result |
|---|---|---|
| Seven held-back traces, 5000..5044 | 09e3b9d | Of 315: 33 not named, 54 not priced, 8 with a healthy hit step, 21 not in `lost_ns`, 21 not explained. 76 missed something |
| NWChem, 5000..5009 | 09e3b9d | Of 10: 1, 2, 0, 2, 1 |
| Slow servers, 5100..5118 | 09e3b9d | Of 19: 0, 9, 0, 9, 0. The 9 are one fault, as sizes grow in fixed steps on one server |
| All of FD4, 5000..5008 | 09e3b9d | Of 9: 0, 1, 1, 3, 0. Stopped there for time, of 15 |
| Judge, 2000000..2001999 | 09e3b9d | Wrong rank, false healthy, cannot tell: 0, 1, 1 of 1,022 large; 7, 5, 12 of 978 small |
| Judge, 2002000..2003999 | dbc9e2e | 2, 4, 5 of 982 large; 8, 3, 7 of 1,018 small |
| `diagnosed`, 30000..30599 | 09e3b9d | Of 645 costly faults: 619 priced within 10%, 23 further off, 3 missed. None invented |
| The 30 seeds that once missed; 200 seeded stalls | 09e3b9d | No wrong answer |

Three fixes came after 09e3b9d: a177b9b (what is usual), df0b52d (the engine's differences) and dbc9e2e (joining stalls
into one origin). The judge's next block was run for that reason. The planted faults were not run again. Not run at all: the traces that
tuning used, the generated patterns, the judge through the binary or under a real MPI, and the injections.

### Against 0.2.0, on the same seeds

Seeds 5000..5042 were also scored with 9e84fc9, until time ran out. Each binary plants with its own engine and steps. Part of the way through, at
105 faults, the gap looked wider: 5 → 13 not named, and 13 → 19 not priced.

| Trace | Faults | Not named, 0.2.0 → now | Not priced | A hit step is healthy |
|---|---|---|---|---|
| Meep | 43 | 5 → 12 | 15 → 16 | 11 → 1 |
| Quantum ESPRESSO | 43 | 7 → 10 | 20 → 15 | 6 → 0 |
| PETSc | 43 | 8 → 9 | 10 → 10 | 5 → 4 |
| GROMACS | 43 | 1 → 1 | 2 → 1 | 0 → 0 |
| FD4's steps 120..159 | 43 | 5 → 1 | 5 → 4 | 0 → 3 |
| Ocean model with a server | 43 | 0 → 0 | 2 → 5 | 2 → 0 |
| Ocean model with a solver | 43 | 0 → 0 | 2 → 1 | 4 → 0 |
| All | 301 | 26 → 33 | 56 → 52 | 28 → 8 |

On the traces that tuning used, not named had fallen from 22 of 120 to 3 of 80. That did not carry over. The held-back traces that
miss have large losses of their own: with no fault, Meep is said to lose 49% of its run, in five faults that cover all six ranks. Quantum
ESPRESSO is said to lose 89%, with all six ranks in three `bottleneck` findings, which the clean check does not look at.

The misses of these traces are now known, so they are no longer held back. The next scores need new programs, planted seeds from 5200,
judge seeds from 2004000, and `diagnosed` seeds from 30600.

### Where to start

These are read off the answers. None was traced through the code.

1. **Ranks that are slow at the same time become one finding, whatever their sizes** (22 of the 33). A shared core on rank 1 of Quantum
   ESPRESSO, which costs 39%, is "ranks 0..1". A stretch on rank 2 goes into the standing finding about ranks 0 and 2, and loses its steps.
2. **The recording's own losses fill the list** (7). In espresso 5001, a stall of 257 ms is left out while findings of 139 ms are listed, and the
   note calls it one of the "smaller stalls". `stalls` puts it first, so the views do disagree.
3. **Ranks that stall in the same steps seem to be split by rank**, so that each hides the other. In gromacs 5003, mending all gives the 242 ms back,
   but neither rank's finding grows.
4. **A fault can lower `lost_ns`.** In petsc 5024, a rank that is 94% slower in 54 of 150 steps costs 939 ms, and `lost_ns` falls from 359 to 263 ms.
5. **A slower network is missing from `lost_ns`**: 27 ms of 836 in fd4-late 5008. In `diagnosed` 30362 it costs 85% of the run, and the only finding is a stall of 4 ms.

### Every planted miss

`benches/planted.py BINARY SEED TRACE` repeats a row and prints its flags in full, with `--kind 'slow server'` for the last. The draw depends
on the trace's name. The recordings are not in the repository, and a new one has other noise, so plant the row's flags in it: `run`, `export`, `import`,
`diagnose`. `fd4-late.csv` is FD4's steps 120..159; `nemo-marked` and `pop` are the two ocean models. Times are in ms. "Lost" and "unexplained" are what those
fields grew by, and a fault that is not named is not priced either.

| Trace | Seed | Fault | Cost | Miss |
|---|---|---|---|---|
| espresso | 5000 | `--delay rank=0,step=634,for=341644300ns` | 341.6 (5.8%) | unexplained +200.0 |
| espresso | 5001 | `--delay rank=1,4,step=1162,only=pw.x+0x53ea45,for=256573586ns` | 256.6 (4.4%) | **not named** (left out) |
| espresso | 5003 | `--delay rank=3,5,step=7,34,…,1191,only=pw.x+0x53e205,for=13356700ns` | 545.9 (9.0%) | **not named** (left out) |
| espresso | 5008 | `--jitter rank=1,step=1..1265,detour=4ms,share=48%` | 3469.1 (38.6%) | **not named** (with innocent ranks) |
| espresso | 5009 | `--slow-comm step=658..975,by=115%` | 337.4 (5.8%) | priced at 187.6 |
| espresso | 5010 | `--delay rank=3,step=579,only=pw.x+0x505bf8,for=420458756ns` | 419.6 (7.1%) | unexplained +201.7 |
| espresso | 5012 | `--delay 'rank=2,step=37,58,…,1263,only=before BI_Asend,for=9912328ns'` | 485.4 (8.1%) | **not named** (with innocent ranks) |
| espresso | 5014 | `--slow-compute rank=2,step=374..831,by=221%` | 1473.1 (21.1%) | **not named** (with innocent ranks) |
| espresso | 5015 | `--slow-compute rank=2,4,step=960..1114,by=88%` | 154.1 (2.7%) | priced at 95.5 |
| espresso | 5016 | `--slow-compute rank=5,step=1..1265,by=255%` | 1743.5 (24.0%) | **not named** (with innocent ranks) |
| espresso | 5021 | `--delay 'rank=2,4,step=797,only=before dgebr2d_,for=718984867ns'` | 719.0 (11.5%) | unexplained +206.1 |
| espresso | 5025 | `--slow-compute rank=1,5,step=182..313,by=151%` | 202.3 (3.5%) | priced at 55.7 |
| espresso | 5026 | `--slow-compute rank=5,step=1..1265,by=219%` | 1446.8 (20.8%) | **not named** (with innocent ranks) |
| espresso | 5027 | `--slow-compute rank=2,4,step=672..1265,by=89%` | 691.4 (11.1%) | priced at 282.4 |
| espresso | 5031 | `--delay rank=3..4,step=223,for=283625811ns` | 567.2 (9.3%) | unexplained +201.6 |
| espresso | 5035 | `--slow-compute rank=2,4,step=120..618,by=24%` | 175.1 (3.1%) | **not named** (with innocent ranks) |
| espresso | 5036 | `--slow-compute rank=1,step=1..1265,by=122%` | 1410.5 (20.4%) | **not named** (with innocent ranks) |
| espresso | 5040 | `--delay rank=1,step=499,only=pw.x+0x53f838,for=792503667ns` | 792.5 (12.6%) | unexplained +206.1 |
| espresso | 5041 | `--delay 'rank=1,4,step=242,only=before pw.x+0x507ac3,for=216493866ns'` | 216.5 (3.8%) | priced at 23.0 |
| espresso | 5042 | `--delay rank=2,step=108,234,…,1242,for=55289212ns` | 552.9 (9.1%) | **not named** (with innocent ranks) |
| fd4-late.csv | 5008 | `--slow-comm step=147..154,by=30%` | 836.3 (2.7%) | priced at 351.9; healthy: step 154; lost +26.7 |
| fd4-late.csv | 5023 | `--slow-comm step=139..159,by=30%` | 2181.4 (6.8%) | priced at 332.0; healthy: step 154; lost +74.5 |
| fd4-late.csv | 5033 | `--slow-compute rank=35,48,…,1017,step=122..125,by=124%` | 1742.4 (5.5%) | **not named** (with innocent ranks) |
| fd4-late.csv | 5036 | `--slow-compute rank=5,6,…,1021,step=130..159,by=19%` | 2293.9 (7.1%) | priced at 1675.6; healthy: step 130, 152, 147 |
| fd4-late.csv | 5038 | `--slow-comm step=127..141,by=226%` | 11137.9 (27.1%) | lost +7904.6 |
| fd4-late.csv | 5042 | `--delay rank=69,70,…,994,step=135,only=MAIN__/test_IP_runbench_fd4_/FD4_BALANCE_READJUST/FD4_PART_NEW,for=1113684337ns` | 1094.4 (3.5%) | unexplained +280.9 |
| fd4.csv | 5000 | `--delay rank=5,6,…,1021,step=14,23,…,189,only=MAIN__/test_IP_runbench_fd4_,for=793439779ns` | 9480.4 (3.6%) | lost +6751.8 |
| fd4.csv | 5006 | `--slow-compute rank=0,44,…,1021,step=1..201,by=19%` | 13522.1 (5.1%) | priced at 2849.1; healthy: step 79; lost +191.6 |
| fd4.csv | 5008 | `--slow-comm step=105..151,by=161%` | 25118.1 (9.0%) | lost +5134.4 |
| gromacs | 5003 | `--delay rank=1..2,step=36,52,…,876,for=16163724ns` | 242.3 (7.2%) | **not named** (left out) |
| gromacs | 5005 | `--slow-compute rank=2..3,step=259..325,by=82%` | 95.0 (3.0%) | unexplained +33.9 |
| gromacs | 5043 | `--delay rank=1,3,step=46,83,…,1000,for=4691977ns` | 140.5 (4.3%) | priced at 209.1 |
| meep | 5001 | `--delay rank=0,3,step=1842,for=787370188ns` | 787.3 (13.5%) | unexplained +205.5 |
| meep | 5003 | `--delay rank=1,5,step=161,185,…,3934,only=libmeep.so.30+0x861ab,for=15272708ns` | 731.2 (12.6%) | priced at 299.4; unexplained +219.3 |
| meep | 5005 | `--slow-compute rank=3,5,step=2250..3664,by=25%` | 201.7 (3.8%) | healthy: step 3375; lost -275.0; unexplained +332.9 |
| meep | 5006 | `--slow-compute rank=0,step=2531..4000,by=38%` | 289.2 (5.4%) | **not named** (with innocent ranks) |
| meep | 5012 | `--delay rank=5,step=552,612,…,3940,for=7105964ns` | 167.9 (3.2%) | **not named** (with innocent ranks) |
| meep | 5013 | `--delay rank=3..4,step=184,600,…,3855,only=libmeep.so.30+0x860ac,for=30789767ns` | 399.9 (7.3%) | **not named** (left out) |
| meep | 5014 | `--slow-compute rank=0,step=898..2302,by=48%` | 155.8 (3.0%) | **not named** (with innocent ranks) |
| meep | 5016 | `--slow-compute rank=1,step=1..4000,by=53%` | 683.6 (11.9%) | **not named** (with innocent ranks) |
| meep | 5020 | `--delay rank=1,step=3028,only=libmeep.so.30+0x84584,for=174648101ns` | 174.6 (3.3%) | **not named** (left out); unexplained +171.1 |
| meep | 5021 | `--delay rank=1,3,step=3175,for=468208269ns` | 468.2 (8.5%) | unexplained +204.6 |
| meep | 5023 | `--delay rank=2,4,step=5,124,…,3986,only=libmeep.so.30+0x84584,for=2981491ns` | 124.0 (2.4%) | **not named** (left out) |
| meep | 5024 | `--slow-compute rank=2,step=1252..2495,by=73%` | 204.1 (3.9%) | lost +33.2; unexplained +290.5 |
| meep | 5025 | `--slow-compute rank=0,2,step=1271..1707,by=651%` | 1426.6 (22.0%) | priced at 851.8 |
| meep | 5026 | `--slow-compute rank=3,step=1..4000,by=36%` | 569.3 (10.1%) | **not named** (with innocent ranks) |
| meep | 5027 | `--slow-compute rank=2,4,step=1..4000,by=71%` | 1370.9 (21.3%) | **not named** (with innocent ranks) |
| meep | 5029 | `--slow-comm step=966..1413,by=2381%` | 892.5 (15.0%) | unexplained +288.6 |
| meep | 5033 | `--delay rank=3..4,step=4,265,…,3895,only=libmeep.so.30+0x861ab,for=29377414ns` | 839.8 (14.2%) | **not named** (left out) |
| meep | 5034 | `--slow-compute rank=2,step=1416..2908,by=82%` | 302.0 (5.6%) | **not named** (left out); lost +133.7 |
| meep | 5035 | `--slow-compute rank=0,4,step=1080..1369,by=494%` | 785.3 (13.4%) | priced at 517.6; unexplained +207.2 |
| meep | 5036 | `--slow-compute rank=4,step=1..4000,by=112%` | 1891.5 (27.2%) | **not named** (with innocent ranks) |
| meep | 5037 | `--slow-compute rank=3..4,step=1..4000,by=106%` | 2626.4 (34.2%) | priced at 861.5 |
| meep | 5040 | `--delay rank=0,step=2487,for=401743055ns` | 401.5 (7.4%) | unexplained +201.2 |
| meep | 5043 | `--delay rank=0,5,step=2,68,…,3962,only=meep::fields::connect_the_chunks,for=106521118ns` | 106.3 (2.1%) | priced at 42.0; unexplained +64.6 |
| nemo-marked | 5003 | `--slow-compute rank=5,by=151%` | 140.3 (5.5%) | priced at 180.3; lost +180.3 |
| nemo-marked | 5007 | `--delay rank=1,step=2,13,…,196,for=4988993ns` | 152.8 (6.0%) | priced at 100.1; lost +32.7 |
| nemo-marked | 5008 | `--delay rank=1..2,step=9,31,…,185,for=11021992ns` | 98.6 (4.0%) | priced at 14.8; lost +128.8 |
| nemo-marked | 5023 | `--slow-compute rank=0..1,step=78..200,by=11%` | 100.0 (4.0%) | priced at 128.5 |
| nemo-marked | 5030 | `--delay rank=3..4,step=15,21,…,195,for=2594543ns` | 114.0 (4.5%) | priced at 31.1; lost +18.2 |
| nemo-marked | 5044 | `--slow-compute rank=3,step=62..200,by=13%` | 125.5 (5.0%) | lost +93.0 |
| nwchem | 5001 | `--delay rank=0..1,step=14,for=159435529ns` | 159.4 (3.6%) | unexplained +80.3 |
| nwchem | 5006 | `--slow-compute rank=0,step=1..27,by=19%` | 265.8 (5.9%) | **not named** (with innocent ranks) |
| nwchem | 5007 | `--slow-compute rank=0,2,step=11..27,by=43%` | 625.7 (12.9%) | lost +437.2 |
| nwchem | 5008 | `--jitter rank=3,step=1..27,detour=3ms,share=28%` | 1014.1 (19.3%) | priced at 713.5; lost +558.0 |
| petsc | 5002 | `--delay rank=3,step=3,6,…,150,for=1955609ns` | 97.3 (2.6%) | **not named** (left out); healthy: step 120, 75, 69, 108; lost +11.4 |
| petsc | 5004 | `--slow-compute rank=0,step=18..27,by=99%` | 188.7 (5.0%) | lost +85.8 |
| petsc | 5006 | `--slow-compute rank=2,step=113..150,by=20%` | 145.2 (3.9%) | **not named** (with innocent ranks); lost +75.7 |
| petsc | 5007 | `--slow-compute rank=0,3,step=1..150,by=23%` | 648.0 (15.3%) | **not named** (with innocent ranks) |
| petsc | 5015 | `--slow-compute rank=2,4,step=28..86,by=16%` | 163.7 (4.4%) | healthy: step 58, 36, 73; lost -69.9 |
| petsc | 5017 | `--slow-compute rank=1..2,step=1..150,by=28%` | 808.8 (18.4%) | **not named** (with innocent ranks) |
| petsc | 5019 | `--slow-comm step=43..150,by=443%` | 179.4 (4.8%) | priced at 120.6; healthy: step 58; lost +122.1 |
| petsc | 5022 | `--delay rank=3,step=6,24,…,150,for=5513375ns` | 115.6 (3.1%) | **not named** (with innocent ranks) |
| petsc | 5024 | `--slow-compute rank=5,step=68..121,by=94%` | 938.9 (20.8%) | **not named** (left out); lost -95.6 |
| petsc | 5026 | `--slow-compute rank=4,step=72..150,by=16%` | 163.5 (4.4%) | lost -52.9 |
| petsc | 5033 | `--delay rank=0,4,step=4,7,…,148,for=1931092ns` | 94.5 (2.6%) | **not named** (left out); healthy: step 19, 37, 88, 145; lost -35.2 |
| petsc | 5034 | `--slow-compute rank=0,step=50..63,by=41%` | 89.1 (2.4%) | **not named** (with innocent ranks); lost +23.5 |
| petsc | 5037 | `--slow-compute rank=0,5,step=62..150,by=30%` | 543.7 (13.2%) | **not named** (with innocent ranks); lost +1042.3 |
| petsc | 5041 | `--delay rank=1,5,step=101,only=libpetsc_real.so.3.18+0x857739,for=78959721ns` | 78.7 (2.2%) | unexplained +27.2 |
| pop | 5017 | `--slow-compute rank=0,2,step=91..200,by=68%` | 703.1 (24.0%) | priced at 83.0 |
| pop | 5023 | `--delay 'rank=2..3,step=3,6,…,198,only=before gather_out,for=41896517ns'` | 83.8 (3.6%) | unexplained +32.8 |
| pop | 5024 | `--slow-compute rank=0,step=139..172,by=22%` | 59.2 (2.6%) | unexplained +15.1 |
| pop | 5026 | `--slow-compute rank=2,step=129..200,by=13%` | 75.0 (3.3%) | unexplained +19.5 |
| nemo-marked | 5103, 5107, 5108, 5111, 5113, 5114, 5115, 5116, 5118 | `--slow-compute rank=5,by=151%` | 140.3 (5.5%) | priced at 180.3; lost +180.3 |

### Every miss of the judge

`RIPPLECAST_JUDGED=SEED cargo test --release -p ripplecast-blame --test blame judged::a_block -- --nocapture` repeats one. A star marks
those that miss only in their disguise.

| Miss | On 09e3b9d | On dbc9e2e |
|---|---|---|
| With polls or probes, slow transfers or other ranks' calls are blamed ahead of the fault | 2000006 | 2002358, 2002477, 2002744, 2002956, 2003736, 2003898 |
| With no regions, a small stall is spread over other ranks, or not listed | 2000167\*, 2000583\*, 2001279\* | 2002287\* |
| A small stall is called healthy or not listed; the starred ones have no marks | 2001157 | 2002402, 2003685\*, 2003693\* |
| A farm's stall is not listed | 2000380, 2001581 | 2002710, 2003359 |
| Under clock offsets or a coarse timer, a farm's transfer that gives back 0 ns is listed | 2000817\* | 2002448\* |
| A pipeline's slower network is not listed | 2001357, 2001574\* | 2002034 |
| A pipeline's stalled step, or its slow last rank, is healthy | | 2003180, 2003414\* |
| In a coupled job, `why --rank` names the other model's ordinary work | 2001352, 2001701, 2001948 | |
| A rank is blamed in a coupled job with no fault | | 2003496 |
| Cannot tell | 2000248, 2000277, 2000372, 2000518, 2000613, 2000956, 2001022, 2001217, 2001399, 2001552, 2001623, 2001702, 2001951 | 2002095, 2002161, 2002165, 2002266, 2002329, 2002601, 2002875, 2003448, 2003544, 2003568, 2003645, 2003973 |

`RIPPLECAST_DIAGNOSED=SEED` with `diagnosed::costly` repeats these:

| Fault | Missed | Priced over 10% off |
|---|---|---|
| Compute | 30009 | 30055, 30081, 30232, 30331, 30361, 30436 (twice), 30454, 30457, 30458, 30489, 30569, 30586 |
| Network | 30101, 30362 | 30040, 30255, 30345, 30416, 30488, 30506, 30562 |
| In a farm | | 30118, 30470, 30533 |

## Release 0.3.0: six new programs

The scores of 42ea672, after [the mends for few peers](few-peers.md), taken by someone who wrote none of them. Each block was scored once, and nothing
was changed for it. [Accuracy](../docs/accuracy.md) has the tables by trace and by kind. The faults were drawn and scored by the functions of
`benches/planted.py`, through the binary. Nothing had been adjusted on the six recordings, which have 6 ranks each and were made on a busy machine.

| Block | Result | Aim |
|---|---|---|
| Six recordings, 9000..9050, and FD4's steps 170..189, 9000..9029 | Of 336: 6 not named, 22 not priced, 0 with a healthy hit step, 53 not in `lost_ns`, 4 not explained. 66 missed something | Missed, but for hit steps |
| The same seven with no fault | No finding blames ranks for more than they lost | Met |
| Judge, 2100000..2101999 | Wrong rank, false healthy, cannot tell: 0, 0, 2 of 986 large; 2, 4, 13 of 1,014 small | Missed, but for "cannot tell" |
| `diagnosed`, 40000..40599 | Of 664 costly faults: 632 priced within 10%, 24 further off, 8 missed. None invented | Missed |

`diagnosed` missed 3 of 645 on 09e3b9d, with other seeds. Not run: slow servers, which none of these traces has, the judge through the binary or under a real MPI,
and the injections. The next scores need new programs, planted seeds from 9100, judge seeds from 2102000, and `diagnosed` seeds from 40600.

### Against 0.2.0, in the new programs

The same seeds were scored with 9e84fc9. Each binary plants with its own engine and steps.

| Trace | Faults | Not named, 0.2.0 → now | Not priced | A hit step is healthy |
|---|---|---|---|---|
| ABINIT | 51 | 11 → 0 | 21 → 2 | 0 → 0 |
| Elk | 51 | 15 → 5 | 19 → 8 | 0 → 0 |
| Gerris | 51 | 7 → 0 | 15 → 3 | 1 → 0 |
| GPAW | 51 | 11 → 0 | 15 → 1 | 2 → 0 |
| OpenFOAM's interFoam | 51 | 9 → 0 | 22 → 1 | 0 → 0 |
| LIGGGHTS | 51 | 9 → 1 | 21 → 5 | 16 → 0 |
| FD4's steps 170..189 | 30 | 2 → 0 | 3 → 2 | 0 → 0 |
| All | 336 | 64 → 6 | 116 → 22 | 19 → 0 |

The price check allows for what the culprits lost in the clean recording, which is a lot here. Without that allowance, 16 more of the six recordings'
306 faults would miss, and 10 more under 0.2.0. For the same reason the clean check is loose.

### Steps, and the clean recordings

| Program | True steps | Found by 0.2.0 | Found now | Run, ms | `lost_ns`, ms | With other steps |
|---|---|---|---|---|---|---|
| ABINIT | 14 | 14 | 14 | 16,771 | 7,280 | 8,134 with 58 |
| Elk | 24 | 24 | 24 | 4,652 | 1,995 | |
| Gerris | 120 | 497 | **496** | 4,708 | 2,072 | 1,924 with 120 |
| GPAW | 8 | 59 | **59** | 10,027 | 3,825 | 3,788 with 8; 3,265 with 9 |
| interFoam | 150 | 151 | 151 | 6,314 | 2,209 | |
| LIGGGHTS | 3,000 | 3,000 | 3,000 | 4,385 | 2,661 | |

Both wrong counts are flagged as guesses, and the true count is among the others offered. After `restep`, the first finding keeps its ranks in ABINIT and Gerris.
GPAW's "ranks 3, 5" becomes one finding for each, and rank 0's stall of 407 ms in step 1 becomes 210 ms in five of steps 3..8.

### What the misses show

These are read off the answers. None was traced through the code.

1. **A standing finding swallows a fault on its rank.** In elk 9012, five delays on rank 0 cost 370 ms. No finding has their steps, and rank 0 is "slow throughout" as before.
2. **Gains move between ranks that hide each other.** In elk 9036, rank 5 is slowed at a cost of 899 ms. Its finding goes from 1,092 to 913 ms, and that of rank 3, which
   did not change, from 319 to 1,397 ms and first place. Elk 9007 and 9017 are alike. All three list rank 5, but count as not named since its gain did not grow.
3. **The usual moves with the fault.** In interfoam 9017, two more slow ranks cost 1,128 ms, and `lost_ns` falls by 1,324 ms.

### Every planted miss in the new programs

Times are in ms, and the columns are as [above](#every-planted-miss). `fd4-end.csv` is FD4's steps 170..189.

| Trace | Seed | Fault | Cost | Miss |
|---|---|---|---|---|
| abinit | 9007 | `--slow-compute rank=0..1,step=11..14,by=127%` | 1301.4 (7.2%) | lost +1862.3 |
| abinit | 9010 | `--delay rank=2,step=6,only=abinit+0x140eb36,for=2837120556ns` | 2504.1 (13.0%) | lost +3781.4 |
| abinit | 9011 | `--delay 'rank=2,4,step=5,only=before abinit+0x13e3c8f,for=6452330885ns'` | 6447.9 (27.8%) | lost +8203.8 |
| abinit | 9015 | `--slow-compute rank=0,4,step=8..12,by=107%` | 987.2 (5.6%) | lost +2028.1 |
| abinit | 9016 | `--slow-compute rank=3,step=1..14,by=5%` | 758.9 (4.3%) | lost +1006.5 |
| abinit | 9022 | `--delay rank=3,step=2,5,…,14,for=222439847ns` | 1112.2 (6.2%) | lost +523.1 |
| abinit | 9023 | `--delay rank=0,2,step=2,3,7,10,only=abinit+0x13e8579,for=179575999ns` | 718.3 (4.1%) | lost +385.9 |
| abinit | 9026 | `--slow-compute rank=3,step=1..14,by=5%` | 758.9 (4.3%) | lost +1006.5 |
| abinit | 9028 | `--jitter rank=4,step=3..7,detour=4ms,share=65%` | 2617.2 (13.5%) | lost +4152.9 |
| abinit | 9032 | `--delay rank=1,step=2,4,7,10,only=abinit+0x13e3c8f,for=121581882ns` | 467.6 (2.7%) | lost +1158.9 |
| abinit | 9034 | `--slow-compute rank=1,step=3..7,by=218%` | 2185.5 (11.5%) | lost +3578.6 |
| abinit | 9035 | `--slow-compute rank=0,3,step=11..14,by=37%` | 1729.6 (9.3%) | lost +2833.0 |
| abinit | 9036 | `--slow-compute rank=3,step=7..14,by=6%` | 557.2 (3.2%) | lost +214.7 |
| abinit | 9037 | `--slow-compute rank=1,4,step=6..14,by=125%` | 2738.4 (14.0%) | priced at 3660.1 |
| abinit | 9042 | `--delay rank=5,step=4,6,12,13,for=755977715ns` | 1655.3 (9.0%) | lost +3014.5 |
| abinit | 9043 | `--delay rank=4..5,step=4,10,12,for=607843277ns` | 937.7 (5.3%) | lost +2176.2 |
| abinit | 9044 | `--slow-compute rank=1,step=8..12,by=217%` | 2240.4 (11.8%) | lost +3490.5 |
| abinit | 9045 | `--slow-compute rank=1,3,step=10..14,by=38%` | 2206.6 (11.6%) | lost +3499.4 |
| abinit | 9047 | `--slow-compute rank=1..2,step=1..14,by=144%` | 4238.8 (20.2%) | priced at 2911.5 |
| elk | 9003 | `--delay rank=3..4,step=2,3,…,20,only=elk-lapw+0x200fbe,for=41910034ns` | 206.1 (4.2%) | lost +285.1 |
| elk | 9004 | `--slow-compute rank=3,step=13..19,by=41%` | 474.0 (9.2%) | priced at 1917.2 |
| elk | 9005 | `--slow-compute rank=1,3,step=11..16,by=13%` | 127.8 (2.7%) | lost +40.2 |
| elk | 9007 | `--slow-compute rank=2,5,step=1..24,by=33%` | 1067.5 (18.7%) | **not named**; lost +359.1 |
| elk | 9012 | `--delay rank=0,step=5,9,…,21,only=elk-lapw+0x163f7d,for=118317166ns` | 370.1 (7.4%) | **not named** |
| elk | 9013 | `--delay rank=0..1,step=7,10,…,21,for=59035805ns` | 223.3 (4.6%) | **not named**; lost -168.6 |
| elk | 9017 | `--slow-compute rank=1,5,step=1..24,by=31%` | 983.0 (17.4%) | **not named**; lost +288.4 |
| elk | 9027 | `--slow-compute rank=3..4,step=16..24,by=32%` | 460.9 (9.0%) | lost +134.1 |
| elk | 9028 | `--jitter rank=5,step=14..16,detour=10ms,share=75%` | 1332.9 (22.3%) | priced at 1943.1 |
| elk | 9035 | `--slow-compute rank=0,3,step=8..13,by=82%` | 811.1 (14.8%) | priced at 2269.5 |
| elk | 9036 | `--slow-compute rank=5,step=1..24,by=29%` | 899.2 (16.2%) | **not named** |
| elk | 9037 | `--slow-compute rank=1,3,step=1..24,by=9%` | 392.0 (7.8%) | lost +272.2 |
| elk | 9047 | `--slow-compute rank=1,3,step=1..24,by=23%` | 1018.9 (18.0%) | lost +428.9 |
| fd4-end.csv | 9004 | `--delay rank=838..839,step=171,174,…,189,for=247559854ns` | 1454.0 (8.6%) | priced at 1058.7 |
| fd4-end.csv | 9020 | `--delay rank=5,6,…,1017,step=173,175,…,188,only=MAIN__/test_IP_runbench_fd4_,for=571768693ns` | 2830.6 (15.5%) | priced at 1914.6; lost +1873.7 |
| gerris | 9003 | `--delay rank=4..5,step=9,10,…,496,only=libgfs2D-1.3.so.2+0x43517,for=10570330ns` | 547.2 (10.4%) | lost +306.9 |
| gerris | 9017 | `--slow-compute rank=0..1,step=1..496,by=9%` | 280.8 (5.6%) | priced at 193.9; lost +36.8 |
| gerris | 9032 | `--delay rank=5,step=61,76,…,488,for=8851288ns` | 395.6 (7.8%) | lost +276.2 |
| gerris | 9035 | `--slow-compute rank=2,5,step=239..345,by=41%` | 276.3 (5.5%) | lost +347.6 |
| gerris | 9037 | `--slow-compute rank=0,5,step=1..496,by=43%` | 1044.2 (18.2%) | priced at 754.8 |
| gerris | 9045 | `--slow-compute rank=2..3,step=249..299,by=618%` | 1437.6 (23.4%) | lost +543.5 |
| gerris | 9047 | `--slow-compute rank=0..1,step=1..496,by=5%` | 143.6 (3.0%) | priced at 95.0; lost -5.5 |
| gpaw | 9005 | `--slow-compute rank=1,4,step=40..55,by=132%` | 476.8 (4.5%) | lost +1131.6 |
| gpaw | 9007 | `--slow-compute rank=4..5,step=1..59,by=29%` | 1954.7 (16.3%) | lost +2488.3 |
| gpaw | 9023 | `--delay rank=0,2,step=13,27,41,55,only=bc_unpack1,for=70055989ns` | 280.2 (2.7%) | lost +106.0 |
| gpaw | 9024 | `--slow-compute rank=3,step=23..39,by=66%` | 1187.3 (10.6%) | lost +1620.8 |
| gpaw | 9026 | `--slow-compute rank=1,step=24..59,by=111%` | 437.5 (4.2%) | lost +318.5 |
| gpaw | 9034 | `--slow-compute rank=3,step=47..58,by=55%` | 491.3 (4.7%) | lost +777.6 |
| gpaw | 9042 | `--delay 'rank=4,step=8,11,…,56,only=before _gpaw.cpython-311-x86_64-linux-gnu.so+0x31a7b,for=44568577ns'` | 461.4 (4.4%) | lost +263.7 |
| gpaw | 9044 | `--slow-compute rank=1,step=38..56,by=133%` | 389.4 (3.7%) | lost +630.8 |
| gpaw | 9047 | `--slow-compute rank=0,4,step=1..59,by=92%` | 1745.6 (14.8%) | lost +77.1 |
| gpaw | 9048 | `--jitter rank=3,step=36..45,detour=1ms,share=37%` | 587.2 (5.5%) | priced at 418.6 |
| interfoam | 9007 | `--slow-compute rank=3..4,step=1..151,by=16%` | 575.5 (8.4%) | lost +18.9 |
| interfoam | 9017 | `--slow-compute rank=2,4,step=1..151,by=111%` | 1127.6 (15.2%) | priced at 656.5; lost -1324.3 |
| interfoam | 9026 | `--slow-compute rank=0,step=79..151,by=44%` | 243.2 (3.7%) | lost +322.6 |
| interfoam | 9036 | `--slow-compute rank=4,step=1..151,by=117%` | 1141.1 (15.3%) | lost +748.9 |
| interfoam | 9044 | `--slow-compute rank=0,step=3..52,by=57%` | 224.6 (3.4%) | lost +315.2 |
| liggghts | 9005 | `--slow-compute rank=3..4,step=1242..1769,by=20%` | 159.6 (3.5%) | lost -94.6; unexplained +129.0 |
| liggghts | 9006 | `--slow-compute rank=1,step=2144..3000,by=48%` | 154.4 (3.4%) | lost -168.5; unexplained +80.8 |
| liggghts | 9007 | `--slow-compute rank=1,5,step=797..3000,by=13%` | 125.1 (2.8%) | **not named**; lost -113.9; unexplained +48.6 |
| liggghts | 9009 | `--slow-comm step=1683..3000,by=115%` | 163.6 (3.6%) | priced at 215.5 |
| liggghts | 9017 | `--slow-compute rank=0,3,step=1..3000,by=6%` | 184.7 (4.0%) | lost -220.8 |
| liggghts | 9018 | `--jitter rank=2,step=1885..2705,detour=1ms,share=49%` | 479.0 (9.8%) | priced at 346.6 |
| liggghts | 9024 | `--slow-compute rank=0,step=119..440,by=370%` | 211.7 (4.6%) | lost +82.7 |
| liggghts | 9025 | `--slow-compute rank=2,4,step=1264..2213,by=95%` | 262.2 (5.6%) | lost +183.3; unexplained +108.7 |
| liggghts | 9027 | `--slow-compute rank=1..2,step=1901..3000,by=34%` | 204.3 (4.5%) | priced at 1151.5; lost -30.7 |
| liggghts | 9045 | `--slow-compute rank=0,4,step=1213..1709,by=197%` | 550.2 (11.1%) | priced at 823.6 |

### Every miss in the new blocks of random programs

A star marks those that give that answer only in their disguise.

| Miss of the judge | Seeds |
|---|---|
| A slower network makes a solver's steps 22% longer than usual, and `why` calls them healthy | 2100440 |
| With no marks, a coupled job's stall is another rank's ordinary work | 2100357\* |
| With no regions, four innocent ranks are slow after one that is 3% slower. Undisguised, `stalls` lists nothing | 2100799\* |
| With no marks, a slower network or a stall of under 3% of a step is healthy | 2100117\*, 2101925\* |
| Under clock offsets, `stalls` lists nothing, and `why` cannot tell | 2101249\* |
| Cannot tell | 2100059, 2100558, 2100566, 2100586, 2100679, 2100833, 2100863, 2100866, 2100945, 2101318, 2101368, 2101506, 2101650, 2101738, 2101860 |

| Fault in `diagnosed` | Missed | Priced over 10% off |
|---|---|---|
| Compute | 40211, 40439, 40468, 40507, 40519, 40540, 40587 (twice) | 40017, 40028, 40053, 40057, 40103 (twice), 40192, 40237, 40243 (twice), 40282, 40311, 40366, 40373 (twice), 40385, 40393, 40573 |
| Network | | 40120, 40408 |
| In a farm | | 40091, 40394, 40433, 40551 |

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
