# `why` and `stalls` as readers of the loss table

## The problem

In 0.4.0, `why` read books that had already excused some losses, and then overrode its own answer in five places. Testers showed that:

- a path was followed through only 12 million events, so a clean solver on 16,384 ranks had 13 stalls in 20 steps, and none on 8,192;
- `stalls` put shared losses last, so 0.45 ms came before 1 s;
- a drift was subtracted from the usual step, so it was no loss;
- a rank that was 5% slow hid twenty times as much extra work.

## The design

| Part | Rule |
|---|---|
| Path | Followed whole. Before the step, it goes on until a cut, until it has met twice the excess, or until the table has no earlier delay of an eighth of it |
| Origin | The four largest incidents on the path are replayed, alone and with their like. If none gives enough back, those of the step and beside it are priced on the whole run. That one rule replaced `stall_meanwhile`, `stall_just_before` and the three of `beside.rs` |
| Causes | In a long step, its path less the usual step's, by region. The table only names the kind. They are given beside an origin too |
| Usual step | A real step, by the table's own `usual_level`. The scatter comes from the lower quartile of changes between nearby steps |
| `stalls` | One replay without delays and slowdowns. It asks `why` only about the page that it shows, and about ten steps that another group may have delayed |

## Options

| Question | Chosen | Not chosen |
|---|---|---|
| Causes from the table alone | No | They add up to a quarter of the excess where a small delay moves from rank to rank within a step, and miss a pipeline's fill and an output server |
| Removal by `--mend` alone | Single events where one holds 80% of the excess, and else `--mend` | An even cut gives back little where the grown piece is not its region's longest. The two are never mixed, since a `--mend` after a `--shorten` needs a new table |
| Following both ends of a step back until their paths meet | No | It is the exact set of candidates, but in a job with only halos the paths may run apart for thousands of steps. Not built |
| Where the table is kept | In the caches of the first tiles' holders and spares, under a hash of the plan | In the run's manifest it would have three durable copies, but would delay the run's publication and go into backups |

## What failed

- **Removing a stretch's earlier steps with the step's own delay.** It was meant for seed 8100015, where a delay of 174 us gave back 66 us. It gave back no more, since the rest lay in polls that overslept. It was taken out.
- **Counting delays in calls as the machine's hiccups.** A slower network then raised the bound above its own cost, and four of 154 small faults were healthy. Leaving out all calls gave MITgcm's healthy step 4 an origin of 56 us. A rank's calls now count only if it has a delay outside them too.
- **One bound of up to 0.8 ms for all steps.** LAMMPS's steps take 0.5 ms, so a stretch that was 50% slower was healthy. In a stretch the bound is now 1%. That alone listed 48 stalls of about 0.1 ms in a clean LAMMPS, so a series is listed only if its sum passes the old bound, which leaves none.
- **Scatter from changes with their trend.** Twelve steps that drift by 3% each had a bound of 22%.
- **The busiest rank of the path as the one that lost most.** It blamed rank 30 for a stall of rank 52 that was too small for the table. The ranks' own sums in the two steps are now compared.
- **A bound of 1% for any origin in a stretch.** A clean LAMMPS then had origins that gave back 10 us. It now holds only for a delay that lasts.

## Scores

On the judge's fresh seeds 8200000..8200399, 394 programs are right, 2 name a wrong rank, 3 are falsely healthy and 1 cannot tell. Both wrong ranks are in jobs that poll.
After the last changes, 8300000..8300299 gave 293 right, 2 wrong ranks, both in pipelines, 3 falsely healthy and 2 that cannot tell. The checker rejected a claim in 2 of them.
That is more wrong answers than the records of 0.4.0 show, on a judge that then planted fewer kinds of fault. [Sixteen kept seeds got worse](bugs/judge-false-healthy.md).

A clean solver on 16,384 ranks, of 464 million events, has no stall and no unusual step.
