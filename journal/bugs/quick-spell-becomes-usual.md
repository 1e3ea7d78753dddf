# A few light steps made all others slow (closed)

**Found by** a tester of the answers (a model) that had not written the code. Ten lighter steps in the middle of 5,000 gave "Most ranks computed 67% longer in 4,990 steps". No release had it.

**Cause.** The fix for [a loss that became usual by lasting](no-fault-beside-a-loss.md) took any eight nearby steps for the usual level if they were 1.5 times as fast.

**Fix.** A spell that the job enters and leaves again no longer counts. One that ends the run is a recovery only if it has a 32nd of the steps.

**Twins.** Eight light steps among the first 63 are still read as an early slowdown, and a long light ending as a recovery.

**Test.** `denials::a_few_light_steps_do_not_make_the_others_slow`.

**Cost.** Not measured. Two spells of each series are read in place of all.
