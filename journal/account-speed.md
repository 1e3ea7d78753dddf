# What the account costs

[Cost](../docs/diagnose.md#the-loss-table) has today's figures. This follows [account.md](account.md) and [expectation.md](expectation.md).

## The problem

The aims were one run's processor time for `stalls`, and three for `diagnose`. `crates/blame/examples/question_speed.rs` times all
three on one thread. Its profiles showed a different bottleneck for each sort of trace:

| Trace | Where the time went |
|---|---|
| `ocean` | The table: a quarter in reading pieces into cells, and over half in fitting each rank's series |
| FD4, Meep | Amendments, 25 to 35%: every piece of an amended rank was unpacked, tried against each amendment, and packed tightly again |
| OpenFOAM, CP2K | Detail, about 45%: a program had one kind of work for the tracer and for time off the processor, so trimming either needed single events |

The roof of the table is one pass over the programs, which is a little under one run. That of `diagnose` is one run more for the lost time,
one for communication, and one for each loss that lasts. **So three runs can only be met where no finding lasts.**

## Changes

All were measured on a machine with a load average of 50 to 270, where equal runs differ by up to half.

| Change | Gain |
|---|---|
| The tracer and time off the processor are two kinds of work, and their trims go by pieces. Edits mark the lanes and regions that they touch, and an edited pack is written 32 bits wide | With the next row: `diagnose` on OpenFOAM from 416 to 110 ns an event, CP2K from 721 to 138, Meep from 708 to 400, FD4 from 984 to 573. The answers of five traces kept their bytes |
| The reader unpacks with the engine's vectors, and holds back only a rank's last piece of a window | Reading fell from 24% of `ocean`'s profile to 17% |
| A screen clears calm ranks with means and sliding sums; regions are looked up in an array | `stalls` on `ocean` from 35 to between 6 and 10 ns an event, where a run took 2 to 3 |
| All findings are variants of one pass, side by side | Half as much decoding of wiring, and no processor time that could be measured. A cluster makes one round for them, and not one each |
| A `--shorten` finds its event by bisection | It was 14% of `stalls` on CP2K. Not timed again |

The screen was checked by examining every cleared rank in full as well, in `diagnosed` seeds 31000..31149. Of 8,104 cleared series, 9 had an
entry, all in calls and under 1% of a step. Seeds 30000..30399 kept all their marks, but for two slow networks that are now found.

## A slow network beside a stall

`diagnosed` 30101 missed three slow steps, for three reasons together:

- Their calls took 14 to 17 times the usual. That is many deviations apart, so each was an outlier and no spell was worth its ends.
  Values that are far out are now capped before spells are looked for.
- A rank stalled in two of those steps, and was taken for the cause of all long calls there. It is not, if it lost as much in as many steps with usual calls.
- Each step group's part was a loss of its own, and hid the other. Losses of the network that coincide in time are one.

## Wrong guesses

- That sharing a pass would make pricing cheap. The kernel is half of it or more, and runs once for each variant.
- A cap of three times the median. Residuals that scatter about nothing then made false spells, so it also keeps six deviations away.

## Left

- **`diagnose` on a noisy recording is some 20 replays,** nearly all in the kernel. Jobs of a few ranks fill few lanes, so variants could share a vector. Not built.
- **`stalls` on real programs is mostly its ten explanations,** in detail.
- `ocean`'s table still makes cells for every rank, and reads them four times. Screening by lanes before any cell is made was not built.
- The crate is no shorter.
