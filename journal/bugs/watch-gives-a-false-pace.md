# `watch` gives a false pace (closed)

**Found by** a tester (a model) that had not written the code. A job that turned 60% slower was "24% less" slow, a job with output had twice its throughput, and the gauges missed both that and an ensemble's slower member.

**Cause.** The step time was the mean of the judged steps. To set output aside, a look narrowed those to a stretch between two outputs. And only the first member's steps were read, unless all members had the same steps.

**Fix.** `excerpt/src/pace.rs` takes the pace from the ends of all steps, which looks and tallies enter in the history. Each member that is still stepping has its own, and the slowest is the job's. The sentence, the throughput and the gauge all read that.

**What went wrong first.** A recorded job then had steps of minus 110 days. A tally sought a rank's comparison of clocks only in its first chunk, but it comes with the last chunk of the first save. So tallies were on the rank's clock and looks on the job's, which nothing had shown while each look overwrote the tallies' ends. Both now read on until they find it.

**Not chosen.** To give no step time while steps are the rounds of a loop: every job without marks would lose its gauges. See [the alerts](alerts-are-lost-or-false.md) for what keeps a start-up loop from raising one.

**Tests.** `pace::tests`, and `each_member_has_its_own_latest_steps_and_the_slowest_has_the_pace` in `excerpt`.

**Cost.** A pass over at most 8,192 ends of steps at each save.
