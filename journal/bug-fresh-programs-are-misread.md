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

That is 25 losses denied, wrong ranks or faults invented in 3,500 programs, or 9 without the jumps. 0.6.0 had 35 in 5,000, with no jumps.

## `diagnose`, traced

| Seeds | Cause | Now |
|---|---|---|
| 132002086, 132004657 | Steps with two writes lost twice as much, and so were a finding of their own | Right: file calls are told apart by what each call lost |
| 140001284 | A loss in one rank's calls was taken for its links' only from four steps on, but is a `slow` finding from three | Right |
| 140001419 | [The flags left a rank out](bug-new-fault-hides-in-uneven-load.md) | Right, and so is the fresh 144000443 |
| 140000211 | Eight slow ranks of 66 lift the median of a travelling load, in a finding of 0.9%. The wave probably lifts about half of the others too, so that [the ranks' own changes](bug-gains-mispriced.md) do not refute it | **Open**: `judged::a_fault_under_a_travelling_load_makes_no_slowdown_of_most_ranks` |
| 140000804, 140003066 | A slower network is not found, in a pipeline and among polls. The second answer gives that time as unexplained | **Open**, and not traced |
| 140001673 | The flags of a heavy role take 18% less off its ranks than they lie above the mean | **Open**, and not traced |
| 140000179 | The finding lacks the first of six slow steps, and its range ends 9% too low | **Open** |
| 140000077, 308, 794, 824 and 877 | All have a network that turns slow in the first tenth of the run. It is named, but `lost_ns` has under 70% of its cost | **Open**, and not traced |
| 132002077, 132004292 | Most of a server's writes are slow. The answer gives that time with both readings, and `lost_ns` leaves it out | As it was |

## `stalls` and `why`, traced

| Seeds | Cause | Now |
|---|---|---|
| The 16 wrong ranks | [What was left of a jump](clock-jumps.md#one-event-and-all-of-the-jump) | Right |
| 140001125 | Three other ranks do not show how widely loads spread, so 3% did not stand out | Both readings, as the doubt `rank` |
| 140003413 | The last found step has two rounds of the usual four, so it is short though they are slow | Both readings |
| 140001785 | Estimated clocks took a transfer for waiting, which the replay still has to make | A wait's gain is at most what its call gets back |
| 140000903 | Without regions, an excess of pauses between polls was located in a block of work | Pauses are removed by a clause, and never by event |
| 140000139 | After renumbering, group 0 is the other of two models that never meet. The judge asks it about the first model's steps, and "healthy" is true of it | An error of scoring, by a model's reading. The scoring is unchanged, and awaits a second reader |
| 140002831 | Without regions, `diagnose` finds no fault either. Two models have the same steps, so they are probably each other's peers, and four slower ranks stay within their spread | **Open** |
| 132000958 | Eight high draws in a row pass for a stretch of 2% | **Open** |

**Seeds 143000000..143001499** then had 1,485 right, 13 undecided and 2 wrong ranks, with no loss denied and no claim rejected. Both wrong ranks are beside a jump.
In 143001482 ties gave the jump too small a size, which is mended. In 143001170 no length is off by 50 us, but a rank's scatter of 39.7 us comes before a slower network's 38.0 us in one step's causes. That is **open**, and was right before these changes.
Of the 13, 11 were undecided before too. Two of those, 143000339 and 143000947, have the error of scoring above. The other two are sound jobs with a doubt about a slower member.

After the last change, all 124 programs with a jump in 143002000..143004999 were right.

**Expected failure.** `judged::scatter_is_no_series_of_stalls` in `crates/blame`.
