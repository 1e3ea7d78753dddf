# Two stalls in start-up still got the gain of a later one

**Found by** a tester (a model) that had not written the code, when it checked the first fix of [start-up-mend-takes-later-stall](start-up-mend-takes-later-stall.md). Release 0.3.0 has it too.

**It showed** with two stalls of 100 ms in one region before the first step. They were priced at 800 ms.

**Cause.** A loss was taken out by its event only if nearly all of it lay in one piece.

**Fix.** `Run::events_of` also looks for the other pieces nearby. The other bug's entry has what is left.

**Test.** `diagnosed::two_stalls_in_start_up_are_priced_without_a_later_one` in `blame`.

**Cost.** Up to nine windows are read for each such loss.
