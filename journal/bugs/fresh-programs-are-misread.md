# Some generated programs are misread (open)

**Found by** the judge, in programs to which nothing had been adjusted.

**The misses of [0.6.0](../fresh-programs-of-0.6.0.md).** Its false statements in 132000000..132004999 were run again after the causes were mended. Six were [errors of scoring](../judge-errors.md).
Of the rest, all are now right or undecided, but for the losses of servers in 132002077 and 132004292, below.
Its 39 other seeds with a range that missed, an understated loss or a refused import were run again later, and [seven still miss](#what-is-open).

**Seeds 140000000..140003499,** at commit `382bc482`, less 140000000:

| Question | Mark | Seeds |
|---|---|---|
| `diagnose` | A fault in a clean job | 64, 436, 928, which have [their own page](sound-reduce-is-a-fault.md) |
| `diagnose` | Invented | 211, 1284 |
| `diagnose` | Missed | 804, 1419, 3066 |
| `diagnose` | A claim that the checker rejects | 1673 |
| `diagnose` | Out of range | 13 ranges, among them those of 179 and 804 |
| `diagnose` | Understated | 13, among them 77, 308, 794, 804, 824 and 877 |
| `stalls`, `why` | Wrong rank | 138, 362, 530, 666, 690, 1650, 1722, 1978, 2026, 2410, 2546, 2658, 2938, 3074, 3146, 3226. All have [a clock that jumps](estimated-clocks-told-as-fact.md), which earlier blocks did not |
| `stalls`, `why` | False healthy | 139 (an early slowdown of one of two models), 1125 (a rank that is 3% slower, which the answer names), 2831, 3413 |
| `stalls`, `why` | A claim that the checker rejects | 903, 1785 |

That is 25 losses denied, wrong ranks or faults invented in 3,500 programs, or 9 without the jumps. 0.6.0 had 35 in 5,000, with no jumps.

## `diagnose`, traced

| Seeds | Cause | Now |
|---|---|---|
| 132002086, 132004657 | Steps with two writes lost twice as much, and so were a finding of their own | Right: file calls are told apart by what each call lost |
| 140001284 | A loss in one rank's calls was taken for its links' only from four steps on, but is a `slow` finding from three | Right |
| 140001419 | [The flags left a rank out](new-fault-hides-in-uneven-load.md) | Right, and so is the fresh 144000443 |
| 140000211 | Eight slow ranks of 66 lift the median of a travelling load, and the wave lifts about half of the others, so [the ranks' own changes](gains-mispriced.md) did not refute it | Right: a rank that fell as far counts twice against a slowdown |
| 140000804 | In a pipeline some later rank enters a scan at any time, so slow scans got edges by chance, and mending them gained nothing | Right: only a close entry into the same scan holds one |
| 140003066 | A slower network makes each rank's poll fail once more, which costs a pause of 100 us. No flight can be shown to be slower, as it ends at some time within the pause | Right: a spell of further pauses, with no late rank, is a finding with both readings (`diagnose/polls.rs`) |
| 140001673 | [The checker's error](../judge-errors.md#two-later-errors) | Right |
| 140000179 | The first of six slow steps lost more than the others, and so was parted from them | Right |
| 140000077, 308, 794, 824 and 877 | A network that turns slow early is a delay on some ranks and the usual time of the others, so the table has only a part of it | Right: the slower flights stand in for those entries |
| 144000260, 345 and 425 | Waits that have no edge, in the calls of a few ranks, passed for a slower network | Right: such a loss needs flights that prove most of it |
| 132002077, 132004292 | Most of a server's writes are slow. The answer gives that time with both readings, and `lost_ns` leaves it out | As it was. [Two truths](rare-write-called-ordinary.md) have those rows, and the judge still marks the loss as understated |

## `stalls` and `why`, traced

| Seeds | Cause | Now |
|---|---|---|
| The 16 wrong ranks | [What was left of a jump](../clock-jumps.md#one-event-and-all-of-the-jump) | Right |
| 140001125 | Three other ranks do not show how widely loads spread, so 3% did not stand out | Both readings, as the doubt `rank` |
| 140003413 | The last found step has two rounds of the usual four, so it is short though they are slow | Both readings |
| 140001785 | Estimated clocks took a transfer for waiting, which the replay still has to make | A wait's gain is at most what its call gets back |
| 140000903 | Without regions, an excess of pauses between polls was located in a block of work | Pauses are removed by a clause, and never by event |
| 140000139 | [The judge's error](../judge-errors.md#two-later-errors) | Right |
| 140002831 | Without regions two models are each other's peers. The slow ranks have more pieces than the median, which the table takes for more work | Both readings, with those ranks: they are compared with ranks that have as many. The judge counts that as undecided |
| 132000958 | Eight high draws in a row pass for a stretch of 2% | Right: beside a far larger loss, they go into the note on slight steps. Without the fault they have the rows of a slight one, so `stalls` lists them with both readings |

**Seeds 143000000..143001499** then had 1,485 right, 13 undecided and 2 wrong ranks, with no loss denied and no claim rejected. Both wrong ranks are beside a jump.
In 143001482 ties gave the jump too small a size, which is mended. In 143001170 no length is off by 50 us, but a rank's scatter of 39.7 us comes before a slower network's 38.0 us in one step's causes. A cause that may be scatter now gives way to a loss, and it is right.
Of the 13, 11 were undecided before too. Two of those, 143000339 and 143000947, had the error of scoring above. The other two are sound jobs with a doubt about a slower member.

After the last change, all 124 programs with a jump in 143002000..143004999 were right.

**Seeds from 145000400** ran after those changes, in a release build with the code of commit `402f2615` in `blame`, `sim`, `graph` and `judge`, but before that commit's base had its changes to windows, merges and layout. Nothing was adjusted to them.
The commands are those of [Accuracy](../../docs/accuracy.md#random-programs). A busy machine allowed only a few hundred, which is too few to show a rate of 3 false statements in 5,000.

| Question | Programs | Result | Misses |
|---|---|---|---|
| `diagnose` | 400 | All 421 faults found, 366 gains within 10%, 86 ranges held, and 66 clean jobs had no fault | 145000498: five steps of an early slow network, judged alone, are understated |
| `stalls`, `why` | 500 | 491 right, 8 undecided, and no wrong rank | 145000830: in a trace of calls alone, `why` names three of five slow ranks, which is scored as a false healthy |

An earlier build had run 145000000..145000399. It gave 145000063's slow rank as an uneven load, and the range of a farm's stall missed in 145000257. A network's range missed in 145000298, which is mended.

**Tried, and dropped.** Ranks with delays abstained from the vote on a slowdown, or had to rise by half of it: both lost true slowdowns. Dropping every slight stretch from `stalls` would lose the planted ones of 2%.

## The last of those, traced

| Seeds | Cause | Now |
|---|---|---|
| 145000063 | Five other ranks' stalls happened to add up to the slow rank's level, so it passed for the crest of a travelling load | Right: no rank beside a crest lies three times as high |
| 145000257, 132004226 | With the farm's tasks dealt anew, another worker's stall comes in its last task. The model put all stalls in the first | In range: the low end has that stall, up to the time at which it ended. Without that bound, the median range in the tests' farms was 144% of the gain |
| 145000498 | Eight ranks queue at a server, whose calls a slower network holds up. With `--steps`, a rank without steps was not judged | Right: the whole run's slower flights are listed with what they cost those steps |
| 145000830, `why` | Two of the five slow ranks were each other's only peers, so they had a slowdown and no level | Right: they are named with the others |
| 145000830, `diagnose` | Those two were also a bottleneck, and their slowdown was priced with all their work gone. 35% of the run was unexplained | Right |
| 132003609 | The first of three slow steps lost more, and the other two were too few to take it in | Right |
| 132000657, 1219, 1745 | [The judge's error](../judge-errors.md#faults-that-meet-on-one-worker) | Still marked: the answers are right, but the judge's correction was taken back |

## The misses of 0.7.0, traced

[Its sample](../accuracy-of-0.7.0.md#random-programs) had 1,900 programs and 11 misses, and seven seeds of 0.6.0 still missed.

| Seeds | Cause | Now |
|---|---|---|
| 148000125 | A heavy role's flags went by its ranks' compute in each region with their stalls, and so left out the region with the fewest | Right |
| 148000224 | Some ranks pause longer between polls than others. In another step group, `stalls` listed such pauses, and held them to its own group's lower bar | Right: a pause is listed only if its step is long |
| 148001307, 148001324, 148003401, 132002077 | [`--steps` could not select a server's work](lost-ns-omits-losses.md) | Right |
| 132000128, 132000692, and one range of 132004721 | A fault beside a slower network gained less than its excess in a replay, whose slack was slow flights | In range: the upper end is the excess, up to what the network took meanwhile |
| 148000179, 132004292 | Five or six of a server's writes are slow, and only the first is quick | As it was. [Two truths](rare-write-called-ordinary.md) have those rows, and the answer gives both |
| 148001221 | A found step has four of the program's. The stall is 1.8% of it, and the ranks scatter by 2.6% | As it was. `why` names the rank, and `stalls` has the step in its note |

## What is open

These were read from their findings and flags. No fix was tried.

| Seeds | What the answer shows |
|---|---|
| 148003289, 132002859 | The network is slow from about step 12 on. The usual step's transfers already take 40% to 50% of a slow step's in the largest regions, so a mend to that step takes too little. The first one's range holds |
| 148000715 | One slower network is two findings, in different steps of two coupled models, and each range misses their joint cost |
| 148000329 | Beside a slow rank, the network's mend gains 239 ms for 153 |
| 132004721, 132004088 | A network that is slow for a few steps costs more than all its calls' excess |
| 132002403 | A stall in a pipeline comes just before a slower network, which would have absorbed it. A range allows for a network only in the finding's own steps |
| 148000785, 132002527 | In a job that polls, the low end misses by 1% and by 13% |

Eleven of the 13 missed ranges of 140000000..140003499, and seven of its understated losses, were never written down by seed.

**Expected failure.** `judged::a_stall_before_a_slower_network_in_a_pipeline_is_in_range` in `crates/blame`.

## The last large sample

Nothing had been adjusted to seeds 140000000..140003499 when they ran, at commit `382bc482`.

| `diagnose`, on 3,500 programs with up to three faults | Count | Aim |
|---|---|---|
| Faults that cost over 2%, with every culprit in a finding | 3,750 of 3,753 | All |
| Gains without a range that are within 10% of really making the change | 3,054 of 3,054 | 98% |
| Ranges that hold the real gain | 811 of 824 | 98% |
| The five steps that lost most, judged alone, with 70% of that cost stated | 2,311 of 2,311 | All |
| Programs whose whole loss is understated | 13 | None |
| Clean jobs with a fault | 3 of 583 | None |
| Other programs with an invented finding | 2 | None |
| Programs with a claim that the checker rejects | 1 | None |

| `stalls` and `why`, on 3,500 programs with up to one fault | Count | Aim |
|---|---|---|
| Right | 3,447 | |
| They name a rank that has no fault of its own | 16, each beside a jump of a clock | None |
| A step that lost time is healthy, or no stall is listed | 4 | None |
| They name no origin where there is one, or are undecided | 33 | Under 1% |
| Programs with a claim that the checker rejects | 2 | None |
