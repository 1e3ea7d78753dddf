# One thread priced every finding of a run with jitter

**Found by** a tester (a model) that had not written the code. On 24 servers, `diagnose` of a jittered run of 400 million events took 113 s, with 47 s of CPU on one server and 2 on the median one.

**Cause.** Prices were divided only by segments, and such a run is one. So is any job without cuts.

**Fixed.** A segment that lies on three or more servers is priced by [trials](../../crates/sim/ROUNDS.md#trials-for-questions), as its run was. Each holder replays its slab from a guess, and again from the end of the slab before until it meets its first trial. That gives the exact length. A replay with an account then goes once more from the true starts.

**Not built.** Giving each price to another server leaves each as long as before. Submitting prices as runs would put dozens into the catalogue for one question.

**Cost.** A price takes a little over one pass and two or three rounds of calls. One with an account takes two passes. The asking server holds a state for each slab and variant, in up to 32 MiB or one window's detail. Where they would take more, it prices fewer variants at a time, and then takes fewer slabs.

**What is left.** Under noise on the clock or model costs, and where guesses do not settle, the holders take turns. The work is then spread and no tile moves, but the chain is still one pass for each price. The account of a job without cuts stays on one server, since an accountant's state cannot be handed on.

**Tests.** `spread::holders_share_the_prices_of_a_run_that_is_one_segment` and `they_share_its_account_too`.
