# "No fault was found" beside a large loss (partly fixed)

**Found by** testers of the answers (models) that had not written the code, and by the judge. `diagnose` said that under 1% was lost where 32 to 85% was.

| Showed | Cause | Fix |
|---|---|---|
| All ranks 2.5 times slower from step 41 of 400 | The usual level needed an eighth of the steps, so a loss became usual by lasting | A level that eight of the first 63 steps keep stays usual. [At the end of the run](bug-quick-spell-becomes-usual.md) it must be 1.5 times as fast, since a machine's pace wanders. A few ranks' slow calls were "ordinary" by the same eighth |
| One node slow from step 61 of 700 was slow "throughout", and blamed for step 10 | A level had no steps | Its lulls at either end give them |
| All output servers turned slow | Ranks without steps were compared only with their peers | Servers are also held to their own other pieces, unless the long ones have a rhythm |
| One rank's only write, of 200 ms, was no loss and no origin | Only rare compute was compared with the peers that have none | So are rare file calls |
| A stall of eight steps among 10,000 | An undocumented floor of a thousandth of the run or 50 ms, and a higher one for three such stalls or from the sixth finding on | Those floors are gone |
| `--steps` with a server, a second group or an earlier stall's wave | Entries were chosen by step number, and priced by the end of the run | `lost_ns` is measured on those steps' own length, with all of the run mended. If their own findings leave 1% of that, the run's other suspects are priced the same way |

**Not chosen.** Pricing every finding of `--steps` by those steps would have broken the promise that its flags shorten the run by `gain_ns`. Such a
finding has `judged_cost_ns` besides. Mending only the server's pieces that lie in those steps would need a clause that selects by time.

**Twins.** A job that is slow from before its eighth step has the rows of one with a few light opening steps, and is still taken for that.

**Open.** Some slower networks are still no finding. In seed 52004071 only a rank that is slow anyway waits for the transfers, so they are charged to it
(`tests/known_issues/explanations/no-fault-beside-a-loss.network.py`). In 52003481 they pass for late polls: `why` states that loss, `stalls` lists none, and it is
0.98% of the run by the replay. Both were read, and no fix was tried.

**Tests.** `denials::` in `crates/blame`, and the judge's marks `Denied` and `Counted`.

**Cost.** Not measured. `--steps`, and so `watch`, replays the segments that hold those steps three more times, and up to 17 more if time is left
unexplained. A long noisy run now lists its stalls of half a step: up to sixteen, and the rest as one. The loss table has version 6, so stored ones are made again.
