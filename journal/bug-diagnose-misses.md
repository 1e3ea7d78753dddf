# `diagnose` has no finding for a costly fault

**Partly open.**

**Found by** the project's own records: 8 of 664 faults that cost over 2%, in seeds 40000..40599 of `diagnosed`.

**How it showed,** with each seed's cause and fix:

| Seed | Showed as | Cause | Fix |
|---|---|---|---|
| 40439 | One fault in two findings | Its ranks lay in two step groups | What groups with the same marks lose alike in the same steps is one loss |

**Scores.** On fresh seeds 7100000..7101499, the same 10 faults are missed and the same 82 mispriced before and after, and none is invented.

**Tests.** That seed, and 40507, run in `diagnosed::costly_faults_are_found_and_priced_and_none_is_invented`.

**Cost.** Speed was not measured.

**Left.**

- In 40587, one of two peers stalls in most steps, so the stalls pass for its load. Bounding a load's scatter by that of its calmest quarter of neighbours
  mended it, and was undone, since it [hid slow ranks in a real trace](bug-delay-hides-slow-ranks.md).
- In 40211 and 40540, one rank has two faults at once, and so has a finding apart from the ranks that have one. The trace shows only their sum.
- In 40519 and 40468, `stalls` names the ranks. But the jobs poll, and a replay keeps their pauses as recorded, so it gives back nothing of 0.7 ms, and 0.14 of 0.9 ms.
  A finding's gain must be what its flags give in a replay, so this needs a model of the pauses.

**Expected failure.** `known_issues::diagnose_misses`, in `crates/blame`.
