# Too few found steps hide a loss (open)

**Found by** the judge, on seeds 130000000..130004999.

**It shows** in traces without marks. In 130001261 and 130001765 the whole run becomes one step, so slow servers are ordinary work and the step is healthy.
In 130000253 a found step holds ten of the program's, and a network that turns slow in the second is usual.

**Cause.** The steps are found wrongly, and the answers need three for a usual one, and two quick ones for a second reading.

**Done.** With under three steps, `stalls` says what it cannot see. The search for steps is unchanged. `--step-count` gives it the right number.

**Test.** The expected failure is `judged::few_found_steps_hide_a_loss`.
