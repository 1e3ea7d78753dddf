# Equally long stalls were all taken out of one event

**Found by** a tester (a model) that had not written the code, when it checked the first fix of [start-up-mend-takes-later-stall](start-up-mend-takes-later-stall.md), which caused it. No release has it.

**It showed** with five stalls before the first step, under a timer of milliseconds. Their gain was 201 ms for 501.

**Cause.** An overrun's event is found by its length.

**Fix.** Overruns of one rank, window and region that are equally long keep their `--trim`.

**Test.** `diagnosed::equally_long_stalls_outside_the_steps_are_all_mended` in `blame`.

**Cost.** None beyond that of the other fix.
