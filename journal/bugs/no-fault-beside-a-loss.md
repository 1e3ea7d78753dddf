# "No fault was found" beside a large loss (fixed)

**Found by** testers of the answers (models) that had not written the code, and by the judge. `diagnose` said that under 1% was lost where 32 to 85% was.

| Showed | Cause | Fix |
|---|---|---|
| All ranks 2.5 times slower from step 41 of 400 | The usual level needed an eighth of the steps, so a loss became usual by lasting | A level that eight of the first 63 steps keep stays usual. [At the end of the run](quick-spell-becomes-usual.md) it must be 1.5 times as fast, since a machine's pace wanders. A few ranks' slow calls were "ordinary" by the same eighth |
| One node slow from step 61 of 700 was slow "throughout", and blamed for step 10 | A level had no steps | Its lulls at either end give them |
| All output servers turned slow | Ranks without steps were compared only with their peers | Servers are also held to their own other pieces, unless the long ones have a rhythm |
| One rank's only write, of 200 ms, was no loss and no origin | Only rare compute was compared with the peers that have none | So are rare file calls |
| A stall of eight steps among 10,000 | An undocumented floor of a thousandth of the run or 50 ms, and a higher one for three such stalls or from the sixth finding on | Those floors are gone |
| `--steps` with a server, a second group or an earlier stall's wave | Entries were chosen by step number, and priced by the end of the run | `lost_ns` is measured on those steps' own length, with all of the run mended. If their own findings leave 1% of that, the run's other suspects are priced the same way |
| A slower network was charged to a rank that was slow anyway (seed 52004071) | A rank's calls were its own if it also lost a third as much outside them | They are not if other ranks' calls lose alike, and the two losses have mostly other steps |
| It passed for waits or late polls behind another rank's stalls (52001030, 52004797, 52004973, 100000168, 100000229, 122000027) | Any stall in those steps could be its source | Stalls that also come without it are not. Among late polls, a stretch in which most ranks lose is taken out |
| Calls that fill half of a step turned 15% slower | Calls counted only from 20% | The median rank's count from 5% |
| A few ranks' calls turned slower early or slightly (120000329, 121000431) | That became their level, or the fit took the new latency for the network's own | Spells of long steps without entries are read along the critical path, and slow transfers there are a finding |
| `stalls` listed nothing for 5 us more latency among late polls (52003481) | No step passed four deviations | A loss in calls counts if length and replay agree on twice the median step's. The fault costs that run 0.73%, so "under 1%" was true |

`diagnose` also no longer says "under 1%" where the steps that `stalls` lists are longer by 1% of the run.

**Not chosen.** Holding a rank's level in calls to its opening steps was tried, and did not find 120000329. Pricing every finding of `--steps` by those steps would have broken the promise that its flags shorten the run by `gain_ns`. Such a
finding has `judged_cost_ns` besides. Mending only the server's pieces that lie in those steps would need a clause that selects by time.

**Twins.** A job that is slow from before its eighth step has the rows of one with a few light opening steps, and `diagnose` gives both readings in place of "no fault", with the two lengths in `notes`. `denials::a_light_opening_...` builds both.

The same holds after a warm-up, which a tester (a model) showed to be missing, and for the first times of what only some steps have, such as a coupling. There the quick ones must not come back in a row, or they are a rhythm. Asking that of each single step let one light step bring "no fault" back.
A first attempt called that a slower network, and a tester (a model) showed it false of a coupling whose messages grow. `denials::a_rare_call_...` builds both.

`stalls` has both readings in a note. After quick first steps, `why` gives them too, and calls a step "as usual" in place of "healthy". If `stalls` lists nothing and most ranks of another step group took longer than usual, it says so (130002883).
Going by that group's lengths alone made a loss of its waiting for a slower model's ordinary work, as a tester (a model) showed. `diagnose` had done the same, and no longer does.

In seed 122000386 a coupling is slower from its seventh time, which costs 340 ms. A tester (a model) found that `why` said only "more work", and it now gives both readings too.
The slower network is a finding on one of the two models alone, since the other's table takes it for usual. Its gain stays 9 ns, but its range now holds what the other model's calls have lost since their quick times.

**The last part, closed in the first way.** The judge found two more networks that turn slow early. In 132001037 the steps between the rare calls lost 2% and were healthy, and in 132002335 `stalls` said that 178 steps had more work.
[Flights](../flights.md) now show both, and price 122000386 to within a tenth. They tell a coupling whose messages grow from a slower one by its bytes. They also replace the reading of the critical path in the table above.
The tests are `judged::slower_flights_are_not_denied` and `flights::a_network_that_turns_slow_early_is_found_and_priced`.

**Tests.** `denials::` in `crates/blame`, and the judge's marks `Denied` and `Counted`. `judged::` has the seeds.

**Cost.** Not measured. `--steps`, and so `watch`, replays the segments that hold those steps three more times, and up to 17 more if time is left
unexplained. A long noisy run now lists its stalls of half a step: up to sixteen, and the rest as one. Each step group may cost `diagnose` three `why`s without a chain, and a run with long steps and no finding one more replay. The loss table has version 6, so stored ones are made again.
