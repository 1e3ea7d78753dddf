# Ranks that turn slow under a moving load

**The problem.** The table compares a rank with the median of its peers. Under a wave, or a load that is drawn anew, that median is no reference: a sound rank at the crest lies further above it than a slow one in the trough.
Two searches stood in for that, and both needed one unbroken stretch of steps above all others. Ranks that are 20% slower set the length of only some steps, so they were [missed or misdated](bugs/new-fault-hides-in-uneven-load.md).

**The design.** Each rank is held to its own other steps (`diagnose/change_points.rs`), and the other ranks say how far a sound one may move. It replaces the search that read cells again. The one in the table (`ceiling.rs`) stays, since it reads nothing.

1. Cells are read only if the load is uneven and some stretch of steps is longer by three standard errors and by enough for a finding. It reads 64 to 1,024 steps around its start, and about 262,144 cells.
2. A second-order autoregression of the logarithms gives each rank's rise by generalised least squares. For a smooth load that measures the jumps at both ends, and for a drawn one the mean. Steps in which ranks both rise and fall count less.
3. The rise of each rank's second highest load is a second measure. The two count by their precision.
4. The ranks that stand out are dated together, and must pass the others' heaviest load by 6%.
5. The table's findings give way to one finding if that [explains more](choosing-between-readings.md). Its range allows for three standard errors. In 0.7.0 they stayed only if they had the same ranks, steps and size, or losses of unlike sizes.

## Options

The first four rows are from a prototype in NumPy, with ten kinds of load, three sizes and twelve seeds each.

| Option | Outcome |
|---|---|
| The more precise of the two measures, with all ranks beyond three errors | It named a sound rank in 11 of 720 jobs, and in 1 of 360 without a fault. Under a drawn load, 4 of 12 jobs with 16 ranks at 20% were right |
| A stall is what passes the third highest load nearby | That also cut the peaks of drawn loads. It is now what passes its neighbours by three times the usual change |
| Both measures, the likelier of "rose" and "did not" for each rank, and that rule for stalls | A sound rank in 3 of 720, all under a random walk, and in 4 of 360 without a fault. Those 12 drawn jobs had no miss |
| Dating by cells that pass their peaks | It mended the dates under a leaping load, and spoiled them under waves, whose cells are not independent. It now counts as far as the load forgets its last steps |
| The table's findings stay if they cover four fifths of the cells | One fault stayed as up to eight findings, most behind another. Of 162 costly faults in the test's seeds 0..199, 127 were right, and 2 sound jobs had a finding |
| They stay only with the right steps and size. A rank that passes all earlier loads needs less proof, and later turns in the same steps are joined | Of those 35 misses, 11 were left, and neither sound job had a finding |
| The spread of peaks over a rank's other blocks of steps as their least error | Made together with a lower weight for deals. Before both, a deal among eight ranks was a fault in an older test |

## Result

`RIPPLECAST_TURNED=A..B cargo test --release -p ripplecast-blame --test blame moving::ranks_that_turn_slow_under -- --nocapture` scores eight kinds of load, on 8 to 64 ranks of which up to a quarter turn 20% or 30% slower.
A fault is right if its largest finding has both ends within ten steps, and its cost within a tenth or in its range. Each seed also has a sound job, and one in which all ranks turn slow.

Nothing was adjusted to seeds 148000000..148000159. Of their 132 faults that cost 2% or more, 121 were right, 4 misdated, 3 mispriced and 3 missed, and one finding had a sound rank.
None of the 320 other jobs had such a finding. Six of the 11 misses are under deals, and six are of one rank among eight. The old code was not scored on these seeds.
