# One thread priced every finding of a run with jitter (open)

**Found by** a tester (a model) that had not written the code. On 24 servers, `diagnose` of a jittered run of 400 million events took 113 s, with 47 s of CPU on one server and 2 on the median one.

**Cause.** Prices were divided only by segments, and such a run is one. So is any job without cuts.

**Fixed.** A segment that lies on three or more servers is priced by [trials](../../crates/sim/ROUNDS.md#trials-for-questions), as its run was. Each holder replays its slab from a guess, and again from the end of the slab before until it meets its first trial. That gives the exact length. A replay with an account then goes once more from the true starts.

**Not built.** Giving each price to another server leaves each as long as before. Submitting prices as runs would put dozens into the catalogue for one question.

**Cost.** A price takes a little over one pass and two or three rounds of calls. One with an account takes two passes. The asking server holds a state for each slab and variant, in up to 32 MiB or one window's detail. Where they would take more, it prices fewer variants at a time, and then takes fewer slabs.

**What is left.** Under noise on the clock or model costs, and where guesses do not settle, the holders take turns. The work is then spread and no tile moves, but the chain is still one pass for each price. The account of a job without cuts stays on one server, since an accountant's state cannot be handed on.

**Tests.** `spread::holders_share_the_prices_of_a_run_that_is_one_segment` and `they_share_its_account_too`. The expected failure `diagnose-of-jitter-is-serial` in `tests/known_issues` shows the turns under periodic jitter: one server of eight works at a time, where all do under random jitter. No fix for that has been tried yet. The likeliest has the holders work on different prices at once.

## Measured

Eight one-thread servers on five cores of a busy machine, one try each. The new binary is a development build, which takes about 1.5 times the CPU. Each answer was the same as 0.7.0's.

| CPU seconds of `diagnose`: busiest server (all) | 0.7.0 | Now |
|---|---|---|
| `split-uncut`, jitter on a node | 5.4 (9.3) | 0.9 (6.6) |
| `hotspot`, jitter on a node | 2.8 (3.3) | 0.9 (5.7) |
| `ocean`, jitter and slower calls | 2.1 (2.8) | 0.8 (5.4) |
| `particles`, jitter | 1.2 (1.7) | 0.4 (2.8) |
| `coupled`, jitter | 0.8 (1.1) | 0.6 (2.0) |
| `ocean`, periodic jitter | 0.7 (0.9) | 0.2 (1.6) |
| `ocean`, jitter and an overlap | 3.3 (12.4) | 6.4 (45.0) |

The last is worse. Probably each pass makes the changed tiles again, where one server had kept those that it fetched from a trace this small.

**A prediction** for the hour on 300 machines: a server has 138 million events, so a price takes 0.3 to 0.5 s and some round trips, and a diagnosis 15 to 40 s. Only states cross the network.
Under periodic jitter a price still takes about 80 s.
