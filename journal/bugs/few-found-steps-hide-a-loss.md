# Too few found steps hid a loss

**Found by** the judge, on seeds 130000000..130004999.

**It showed** in traces without marks. In 130001261 the whole run becomes one step, so slow servers were ordinary work.
In 130000253 a found step holds ten of the program's, and a network that turns slow in the second was usual.

**Cause.** The answers needed three steps for a usual one, and denied whatever that did not show.

**Closed** in the second way: work that turns slow has the rows of work that grows. No answer denies a loss until it has [measured](../denials.md) work and messages against their quickest,
and it then gives the time with both readings. With under three steps it denies nothing. The search for steps is unchanged.

**Tests.** `judged::few_found_steps_hide_no_loss`, `doubts::a_loss_of_most_ranks_is_denied_under_no_choice_of_steps_marks_or_regions` and `doubts::with_no_usual_step_nothing_is_denied`.
The twins are in `denials::stalls_and_why_give_both_readings_of_a_light_opening_too`.
