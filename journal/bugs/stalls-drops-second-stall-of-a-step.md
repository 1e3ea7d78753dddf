# `stalls` names one of two stalls in a step (closed)

**Found by** a tester of the clients and answers (a model) that had not written the code. It said "+350 ms, rank 3", where rank 17 made 150 ms of that.

**Cause.** The second stall was only a runner-up of `why`, and in no sentence.

**Fix.** A runner-up that gives back an eighth of the step's excess, which the origin leaves, is in `why`'s answer and in the notes of `stalls`.

**Test.** `several::stalls_and_why_name_both_stalls_of_one_step`.

**Cost.** None: both were priced already.
