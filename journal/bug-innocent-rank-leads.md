# An answer leads with a rank that has no fault (partly fixed)

**Found by** the judge, on seeds 52000000..52004999.

| Seed | Showed | Cause | Outcome |
|---|---|---|---|
| 52002792 | `stalls` lists a farm's worker for a slow send | In a farm any long call was listed, with no cost and nothing to compare it with | Fixed: without steps, a call must lose half a usual step |
| 52001254 | It lists a step of usual length | One cell of 1,400 passed four deviations by chance | Fixed: a step that is not long needs five, unless its rank has three such delays. Without that exception, seed 61000387 lost its real stalls |
| 52000743 | A clean job's rhythm has an origin | Such a cell gave back 4% of the step's excess | Fixed: under five deviations, an origin must give back an eighth |
| 52003213 | `why` leads with small delays of another rank | They were weighed against the origin's gain, which the answer itself doubted | Fixed: a doubted origin goes by its excess |
| 52001733 | A finding of slower calls on one rank | Its calls really take longer than its peers', until the drift's longer work hides the transfers | Open |
| 52003086 | A clean job that polls has a finding of slower calls | Its calls really do end later in 55 steps, and the sentence gives oversleeping as a reading | Open |

The last two were read, and no fix was tried: their rows are much like those of links that are slow in those steps, and a rule that drops them would also drop those.

Fresh seeds gave two more, which are open: 61000182, in which one rank of a drift stands out some steps before the others, and which 0.5.0 got right; and 110001109, in a task farm.

**Tests.** `judged::no_innocent_rank_leads`, and for what is open `tests/known_issues/explanations/innocent-rank-leads.calls.py`.

**Cost.** No time. A real delay of four to five deviations that leaves its step at the usual length is no longer in `stalls`.
