# `stalls` left out a stall while a larger one's wave was elsewhere

**Found by** a tester with programs of its own (a model) that had not written the code. On a ring, a stall of 900 ms was missing beside an earlier one of 2 s.

**Cause.** A stall that cost no step anything was listed only if the step's longest wait was about as long.

**Fix.** If that wait is far longer, a stall of half a step or more is listed as `work`.

**Test.** `several::a_stall_is_listed_while_the_wave_of_a_larger_one_is_elsewhere`.

**Cost.** Not measured. Each such entry is priced by a replay.
