# A full disk that stood in for a holder refused a repeat for good

**Found by** a tester of the core (a model) that had not written the code.

**Showed as** 429 with no time to retry for 25 to 55% of repeats of acknowledged chunks, on four full servers of which one was dead or draining.

**Cause.** Another server takes the absent one's place, so no holder seemed to be missing, and the stand-in's refusal was passed on. An open trace counted no copy on a draining server.

**Fix.** A sealed trace's repeat that lacks room gets 503. For an open trace, those that may once have been holders are asked too, and the reply is 503 if they have, or may have, the second copy.

**Limit.** Once the server with the second copy is forgotten, and no disk has room for another, one copy looks like what a failed upload left. The repeat then gets the 429, which is true of both: a copy has to be made, and there is no room.
It says to make room and send the batch again, and says nothing of whether it was acknowledged. A 503 would be false of both, since waiting does not help, and would hide the figures that the fifth promise asks for.
`a_repeat_with_one_copy_and_no_room_…` builds both twins. Each keeps its copy, and is taken once there is room.

**Test.** `a_repeat_is_not_refused_for_good_…` in `crates/store`.

**Cost.** One more listing from each earlier holder, only when disks are full. Not timed.
