# A finding is one set of cells, and its gain is that of a real change

## The problem

A finding's words, flags and bar were made apart, and a gain was whatever its flags gave. Seven bugs came of that: flags that mended [other steps](bugs/slow-ranks-flags-mend-a-lull.md),
gains that [deleted work](bugs/empty-ranks-promise-the-run.md) or shared it badly ([a halo](bugs/scatter-priced-at-half.md), [a duty](bugs/evening-out-ignores-a-periodic-duty.md)),
[a stall that hid an imbalance](bugs/small-finding-hides-imbalance.md), [noise that was told as faults](bugs/dense-job-blames-its-ranks.md), and [spells with one price](bugs/gains-mispriced.md).

## What each change gained

| Change | Before | After | Truth |
|---|---|---|---|
| Work that others lack is shared: two of four ranks empty | 98% | 49% | 49% |
| Both readings for ranks above their peers throughout: LAMMPS with two empty ranks, 43 times lighter | 69%, in 49 to 93% | 69%, or 30% if shared, in 9 to 93% | 46%, from one balanced run |
| One `--balance` for each uneven region | 236 ms | 470 ms | 456 ms |
| A slow majority is shortened by region | 40 ms | Within 10% | 60 ms |
| Scatter is priced beside faults | No finding | 2,372 ms | 2,349 ms |
| Uneven roles may also just keep the mean | 81 ms | Within 5% | 119 ms |
| Each spell has a gain | In one sum with five others | Within 3 ms | 120 ms |
| Noise is one line: three recordings of a dense job, on an overloaded machine | 4, 7 and 5 faults of ranks, with 20, 21 and 19% | 0, 3 and 4, with 0, 6 and 15% | Unknown |

On judge seeds 133000000..133000399, `diagnose` found 438 of 440 costly faults before and 439 after, with other changes of the same day. The other eight marks of a miss were the same, and 67 clean jobs stayed clean.
`benches/planted.py` names all 120 faults of seeds 66000..66039 and misprices 8, as before.

**Cost.** Each `--balance` clause reads the programs once, and a balanced replay is slower than one with cuts. On a generated `ocean` of 14 million events, whose land makes some ranks light, a later `diagnose` took 0.93 s of CPU
for 0.26, in a development build. It now has a finding of 3.4% there. A run beyond `--balance`'s limit has no such replay. Measuring all clauses in one reading has not been tried.

## The rules

**Sharing.** If k of n ranks hold the others up for w, they can give up w(n−k)/n: the others then just fill the time that they waited. So the flags need only shorten the k ranks, which works at any size.
What they do while the others work goes down to the mean load instead. A replay without the work measures w, and up to four more find the share that gives the gain.

**Two readings.** Slow cores and heavy ranks give the same rows. The gain stays that of mending, and `kept_ns` says how much less sharing gives. The same goes for work that runs too seldom to tell it from a stall,
and for a member of an ensemble. The judge takes that part off a range again before it scores it.

**Noise.** A stall is noise if most other ranks have its like about as often. One that costs under 1% also is if four other ranks, or half of them, have eight such between them.
By that alone, two faults on the two ranks of a job were each other's noise: 30 ms every 20 steps and 25 ms every 25 became one line of small delays, with 17% of the run and no rank.
So stalls that cost 1% are alike only if neither has a period, their regions agree, they overlap in time, and the others are not far larger. Slighter ones need the same period, or none.

## What failed

- **Balancing with all other findings mended** would have been the plainest price. But `--balance` comes before `--mend`, so the mends were measured on a new table of the balanced run: 125 readings of the trace, for a limit of 12.
  The balance now leaves out the steps of brief faults, and says so if it includes a lasting one.
- **`--balance` alone for roles** gave 62 ms for 112. It leaves out a rank with no compute in a step.
- **Calling two ranks' like losses a moving load** hid the smaller of two slow stretches. Only scattered delays are noise.
- **Noise only in single steps** changed nothing in real recordings, whose delays come in bursts.
- **Sharing what may be a stall** priced a server's stall at 8.5 ms for 58.5 (seed 132000453).
- **A shared bottleneck hid a slower network** in the other model (122000386), since the light ranks keep their slack in such a replay. What is listed is now decided with bottlenecks wholly gone.
- **Counting a pipeline's filling as waiting** gave 262 ms for 222.
- **A fixed floor for stalls,** as in 0.5.0, was not restored: it had denied real stalls in long runs.
- **Taking own work to the mean in the table** would make `lost_ns` the gain of sharing too. It was not built, since `bound` would then say nothing. So `lost_ns` is still against the median rank, and the part that sharing keeps is not unexplained.
