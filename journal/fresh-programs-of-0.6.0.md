# The judge's marks on release 0.6.0

These were the manual's figures then. Most of the kinds that they name have since been closed.

Nothing had been adjusted to seeds 61000000..61000399 and 110000000..110000199 when they ran, nor to 110001000..110001399, which ran only for `stalls` and `why`.
The misses marked * have since been fixed. [An earlier release's 5,000 programs](five-thousand-programs.md) had rarer misses, of which [some](bugs/innocent-rank-leads.md) [remain](bugs/no-fault-beside-a-loss.md).

| `diagnose`, on 600 programs with up to three faults | Count | Aim |
|---|---|---|
| Faults that cost over 2%, with every culprit in a finding | 666 of 666 | All |
| Gains without a range that are within 10% of really making the change | 555 of 556 (110000037) | 98% |
| Ranges that hold the real gain | 142 of 142 | 98% |
| The five steps that lost most, judged alone, with 70% of that cost stated | 399 of 399 | All |
| Clean jobs with a fault | 0 of 100 | None |
| Programs with a claim that the checker rejects | 1 (61000311 excludes a throttled host on too little evidence) | None |

| `stalls` and `why`, on 1,000 programs with up to one fault | Count | Aim |
|---|---|---|
| Right | 992 | |
| They name a rank that has no fault of its own | 2 (61000182, 110001109) | None |
| A step that lost time is healthy, or no stall is listed | 1 (61000387*) | None |
| All ranks of a small model turned slow, and are called slower than their peers | 2 (110001251, 110001311) | None |
| They name no origin where there is one, or are undecided | 3 (110001060, 110001325, 110001357) | Under 1% |
| Programs with a claim that the checker rejects | 3 (the chains of 61000264*, 110001098* and 110001289*) | None |

`stalls` and `why` are also asked about each trace with one disguise, such as no step marks,
no regions or drifting clocks, and the worse answer counts. Each command takes about a CPU second a seed, and prints every miss:

    RIPPLECAST_DIAGNOSED=A..B cargo test --release -p ripplecast-blame --test blame judged::costly -- --nocapture
    RIPPLECAST_JUDGED=A..B cargo test --release -p ripplecast-blame --test blame judged::a_block -- --nocapture

Both commands ran at commit `aac8e57d` on seeds 132000000..132004999, to which nothing had been adjusted. These are all that the judge marked, less 132000000:

| Question | Mark | Programs | Seeds |
|---|---|---|---|
| `diagnose` | A claim that the checker rejects | 1 | 1037 |
| `diagnose` | Denied | 5 | 1285, 2150, 2248, 2630, 4858 |
| `diagnose` | Invented | 7 | 665, 904, 1087, 2101, 3329, 3808, 4443 |
| `diagnose` | Mispriced | 2 | 2086, 4657 |
| `diagnose` | Missed | 12 | 315, 380, 453, 472, 1037, 1275, 2077, 2650, 2939, 3623, 4292, 4802 |
| `diagnose` | Out of range | 19 | 128, 319, 657, 692, 699, 776, 1219, 1745, 2078, 2403, 2527, 3087, 3313, 3357, 3609, 4221, 4226, 4477, 4721 |
| `diagnose` | Refused at import, as if a clock were wrong | 1 | 2763 |
| `diagnose` | Understated | 23 | 759, 776, 1037, 1449, 1562, 1627, 1845, 2077, 2230, 2465, 2575, 2740, 2859, 3047, 3357, 3623, 3941, 4088, 4173, 4292, 4345, 4663, 4706 |
| `stalls`, `why` | A claim that the checker rejects | 1 | 3017 |
| `stalls`, `why` | Cannot tell | 37 | 89, 532, 595, 812, 838, 885, 892, 989, 1444, 1481, 1552, 1679, 2035, 2077, 2129, 2304, 2950, 2977, 3023, 3173, 3189, 3238, 3273, 3366, 3453, 3501, 3562, 3635, 3709, 3763, 3799, 4292, 4600, 4629, 4768, 4823, 4999 |
| `stalls`, `why` | False healthy | 14 | 453, 670, 1013, 1037, 1473, 1573, 2335, 2642, 2677, 2930, 3573, 4050, 4603, 4778 |
| `stalls`, `why` | Wrong rank | 9 | 958, 1976, 2740*, 2770, 3017, 3513, 3939*, 4251, 4633 |

Only 1037, 2335 and the two marked * were examined. The first two are [networks that turn slow early](bugs/no-fault-beside-a-loss.md).
In an earlier block of 5,000, the commonest false claims were of [two models that mark the same steps and never meet](bugs/models-apart-share-steps.md).
An empty `stalls` or a healthy step counts as "cannot tell" if the answer's notes name the culprits in another step group. So it does if they say that the job may have turned slow after its first steps, unless the fault is of only a few ranks.
