# `diagnose` has no finding for a costly fault

**Closed for every seed named before the outcome below.** One later miss is left.

**Found by** the project's own records: 8 of 664 faults that cost over 2%, in seeds 40000..40599 of `diagnosed`.

**How it showed,** with each seed's cause and fix:

| Seed | Showed as | Cause | Fix |
|---|---|---|---|
| 40439 | One fault in two findings | Its ranks lay in two step groups | What groups with the same marks lose alike in the same steps is one loss |

**Scores.** On fresh seeds 7100000..7101499, the same 10 faults are missed and the same 82 mispriced before and after, and none is invented.

**Tests.** That seed, and 40507, run in `diagnosed::costly_faults_are_found_and_priced_and_none_is_invented`.

**Cost.** Speed was not measured.

**Left,** each with a change that was tried and undone. Fresh seeds are 9100000..9100999, where 9 of 1,087 costly faults are missed and 47 mispriced.

- In 40587, one of two peers stalls in most steps, so the stalls pass for its load. Bounding a load's scatter by that of its calmest quarter of neighbours
  mended it, and [hid slow ranks in a real trace](delay-hides-slow-ranks.md). Doing so only among two peers mends it too, and changes no fresh score:
  9100804, where two ranks of four stall often, is still missed. So it would be a rule for one seed.
- In 40211 and 40540, one rank has two faults at once, and so has a finding apart from the ranks that have one. The trace shows only their sum. Five of the nine fresh misses are of this kind.
  A hidden finding was made to name the ranks that hide it. Both seeds are then mispriced instead, by 14 and 46%, and fresh seeds have 6 misses and 48 wrong prices.
  But unrelated faults are joined too: in 40540, a stall of rank 18 alone gets ranks 8..15. Doing so only where the ranks fill a node changes no fresh score.
- In 40519 and 40468, `stalls` names the ranks. But the jobs poll, and a replay keeps their pauses as recorded, so it gives back nothing of 0.7 ms, and 0.14 of 0.9 ms.
  Such a fault was priced behind `communication`. That lists the ranks of 40519, 14% too cheap and under an answer that still finds no fault. It changes neither 40468 nor any fresh score.
  A finding's gain must be what its flags give in a replay, so this needs a model of the pauses.

In the farm of 9100988, three faults share a rank, and only that rank is named. That was not traced.
In 9100430, a slower network has its right price but no steps, probably since `across_groups` keeps the span of the output server's group. No change was tried for either.

**Outcome.** Every seed above passes in `judged::costly_faults_are_found_and_priced_and_clean_jobs_have_none`.

- Fixed: a large excess is listed if [its range](../ranges-of-gains.md) reaches the bar, though the replay gains nothing (40468, 40519, 9100988).
- Fixed, from fresh seeds: a slowdown that a pipeline multiplies was never priced (43000574); a slow link passed for a slow rank (43001524) or for a
  stall's echo (43002425); small jobs passed for task farms (44000966, 47000453); and slow ranks passed for a travelling load (44000587, 45000887).
- Twins, in `statements`: most ranks are slower, or a few have less work; polls end late by sleep, or by a slower link (48000029); and work that
  no other rank has is slower, or is more (42002155). The judge still counts those two seeds as misses.
- A limit: if all ranks are slow throughout, the trace has no reference (43007744).
- Left: in 45000521 a network is slower for three steps of a job that backs off between polls. The answer states that time as unexplained,
  with both readings, but has no finding for it.
