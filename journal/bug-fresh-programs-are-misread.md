# Some generated programs are misread (open)

**Found by** the judge, in programs to which nothing had been adjusted.

**The misses of [0.6.0](fresh-programs-of-0.6.0.md).** Its false statements in 132000000..132004999 were run again after the causes were mended. Six were [errors of scoring](judge-errors.md).
Of the rest, all are now right or undecided, but for these: `stalls` lists a rank's scatter after the planted stalls in 132000958, file calls are mispriced in 132002086 and 132004657, and losses of servers are understated in 132002077 and 132004292.
Its other seeds with a range that missed, or an understated loss, were not run again.

**Seeds 140000000..140003499,** at commit `382bc482`, less 140000000:

| Question | Mark | Seeds |
|---|---|---|
| `diagnose` | A fault in a clean job | 64, 436, 928, which have [their own page](bug-sound-reduce-is-a-fault.md) |
| `diagnose` | Invented | 211, 1284 |
| `diagnose` | Missed | 804, 1419, 3066 |
| `diagnose` | A claim that the checker rejects | 1673 |
| `diagnose` | Out of range | 13 ranges, among them those of 179 and 804 |
| `diagnose` | Understated | 13, among them 77, 308, 794, 804, 824 and 877 |
| `stalls`, `why` | Wrong rank | 138, 362, 530, 666, 690, 1650, 1722, 1978, 2026, 2410, 2546, 2658, 2938, 3074, 3146, 3226. All have [a clock that jumps](bug-estimated-clocks-told-as-fact.md), which earlier blocks did not |
| `stalls`, `why` | False healthy | 139 (an early slowdown of one of two models), 1125 (a rank that is 3% slower, which the answer names), 2831, 3413 |
| `stalls`, `why` | A claim that the checker rejects | 903, 1785 |

That is 25 losses denied, wrong ranks or faults invented in 3,500 programs, or 9 without the jumps. 0.6.0 had 35 in 5,000, with no jumps. None of these was traced.

**Expected failure.** `judged::scatter_is_no_series_of_stalls` in `crates/blame`.
