# One 300 ms block was told as 1,445 pieces

**Found by** a model that ran the README's example, and had not written the change.

**Showed as** "computed 300.1 ms too long over 1,445 pieces" for MITgcm's stall, which is one block. 0.3.0 said so.

**Cause.** The books now also have 0.14 ms that the rank lost in 1,444 other pieces of that step, and an origin counted the pieces of all that its rank lost.

**Fix.** If one piece lost 99% of the excess, it is the only one. Leaving out only slow-downs' pieces did nothing, and leaving out
all spread losses left two, since the trifle is of several kinds.

**Test.** `real_traces::the_stall_is_found_with_marked_steps_and_with_found_ones`.

**Cost.** None.
