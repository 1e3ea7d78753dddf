# `waits` charged a chain of delays to one rank

**Found by** a tester of the clients and answers (a model) that had not written the code. In a pipeline, a rank that was 20 ms late "caused" 8,281 ms for 1,260, and one 60 ms late 60 ms for 3,780.

**Cause.** A wait kept only the root of its largest part, and passed all its length on under that.

**Fix.** Each wait keeps its parts, and costs flow back through them from the last wait to the first. Those two ranks now have 1,344 and 3,667 ms. The rest of the
difference is the method's: a wait is divided among all that its cause lost since the two met, even if the waiter had shared some of that.
Costs are booked at each cut, and after each round of 4 million events, or 128 a rank if that is more. Of a round, only what the recent waits are made of stays.
A chain that only one wait leads to shrinks to its roots. A wait that makes up under a ten-thousandth of one recent wait is replaced by its largest root.

**Failed attempt.** At first, a wait that crossed the end of a round went to its largest root alone.

**Test.** `several::each_delay_along_a_pipeline_is_charged_its_own_waiting`, and `costs_do_not_depend_on_how_often_they_are_settled`.

**Cost.** Not measured. The account keeps 24 bytes a wait and 24 a part, and passes over them once more, or twice in a round without a cut. A rank's `caused_ns` in ranges of steps now adds up to the whole run's only to within rounding.
