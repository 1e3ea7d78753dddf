# `diff` evened out only one period of output (partly fixed)

**Found by** a tester of the clients and connectors (a model) that had not written the code.

**Showed as** the same code 8% slower, and a 7% slower run 0.7% quicker, with history every 10 steps, a restart file every 50, and runs of 75 and 200 steps. With the restart file alone, 100 steps were 10% slower than 75.
The answer also said that no cause makes 1% of a difference, above a table of causes.

**Cause.** [The fix for one period](bug-diff-fails-same-code-by-part-of-a-period.md) took the commonest distance between long steps, and needed three of them.

**Fix.** Periods are sought in each region too, and taken off the long steps one after the other, shortest first. Two like beats count if they lie at once and twice the period from the run's start.
The sentence is kept for an answer without findings.

**Open.** With output in every second step and in every seventh, 23 and 153 steps of the same code are 3.7% apart, as before. Probably the median step then has output, so its beats are no peaks.
A second tester (a model) also saw a false finding where two periods with other writers share a region. No fix was tried. The expected failure `diff/diff-evens-out-one-period-only.py` shows the first.

**Test.** `like_work::outputs_at_several_periods_weigh_alike_in_runs_of_other_lengths` in `crates/cli`.

**Cost.** Not measured. The peaks of all regions are held at once. Output that the shorter run never reached is still a difference.
