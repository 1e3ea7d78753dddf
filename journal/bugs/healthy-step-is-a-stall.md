# `stalls` listed healthy steps

**Found by** a tester of the web pages (a model) that had not written the code.

**How it showed.** A clean `split` job had a "stall" of 1.06% of a step. MITgcm had four entries whose own text said "no
stall", and one recording of it an entry of -128.6 us.

**Cause.** The longest of many steps passed the bar of 1% by chance. `stalls` did not weigh a loss against the ranks
that are always slow, as `why` does. And steps with slow calls were shown by their middle one, however short.

**Fix.** One or two long steps with no entry in the books must be longer by 2% and by 0.8 ms. A step that lost under
twice a slow rank's excess is listed only if `why` sees a stall in it, within
[a limit on how many are asked](idle-slow-rank-hides-stalls.md). Slow calls are shown by a step that is longer than usual, or not at all.

**Test.** `books::a_step_is_no_stall_for_being_the_longest_of_a_healthy_job` and
`books::a_step_in_which_why_sees_no_stall_is_not_listed`.
