# Accuracy of 0.8.0's explanations: seeds and counts

[The manual](../docs/accuracy.md) has the rates. The method and the commands are [those of 0.7.0](accuracy-of-0.7.0.md#random-programs). A busy machine allowed no larger sample.

## Random programs

Nothing had been adjusted to seeds 160000000..160001299. They ran before the last changes to [drifts](bugs/drift-is-read-as-a-spell.md), [turns](bugs/turn-takes-more-than-its-steps.md) and [openings](bugs/early-deadlock-invents-faults.md).
The first 1,000 also ran on 0.7.0, and **both miss in just the same programs.**

| On those 1,000 | 0.7.0 | Now | Seeds, less 160000000 |
|---|---|---|---|
| `diagnose`: costly faults found | 1,056 of 1,056 | The same | |
| Gains without a range that are within 10% | 897 of 897 | 896 of 896 | |
| Ranges that hold | 181 of 184 | 187 of 190 | 775, a farm, twice; 903, a slower network beside a server |
| Invented findings | 1 | 1 | 989: 23 us a step in one rank's sums |
| `stalls` and `why`: right | 991 | 991 | The other nine are undecided |

The other 300 ran only under `diagnose`, and had no miss. The judge scores no dates of these faults. [Its courses](choosing-between-readings.md#result) do.

## Faults planted in real traces

Each block has 90 faults, in `lammps-melt-8`, `lammps-melt-4-flush` and `mitgcm-12`. All were named. The planted trace was diagnosed by the library, and the other commands were those of a slightly earlier build.

| Seeds | Priced by 0.7.0 | Priced now | Priced or in range, by both |
|---|---|---|---|
| 160000000..160000029, fresh | 86 | 86 | 90 |
| 148000000..148000029, which guided a fix | 81 | 81 | 87 |

Both releases miss the same faults. The blocks differ by chance, so [gains-mispriced](bugs/gains-mispriced.md) is as it was.
