# `waits` charges a chain of delays to one rank (partly fixed)

**Found by** a tester of the clients and answers (a model) that had not written the code. In a pipeline, a rank that was 20 ms late "caused" 8,281 ms for 1,260, and one 60 ms late 60 ms for 3,780.

**Cause.** A wait kept only the root of its largest part, and passed all its length on under that.

**Fix.** Each wait keeps its parts, and costs flow back through them from the last wait to the first. Those two ranks now have 1,344 and 3,667 ms. The rest of the
difference is the method's: a wait is divided among all that its cause lost since the two met, even if the waiter had shared some of that.
The parts are kept from one cut to the next, or through a round of 4 million events, or 128 a rank if that is more. That bounds the memory.

**Left.** In a longer stretch without a cut, a wait that crosses the end of a round still goes to its largest root. Keeping several roots with each wait
was considered, and would only have moved the limit to the number of delays. `tests/known_issues/explanations` shows it.

**Test.** `several::each_delay_along_a_pipeline_is_charged_its_own_waiting`.

**Cost.** Not measured. The account keeps 16 bytes a wait and 24 a part, and passes over them once more. A rank's `caused_ns` in ranges of steps now adds up to the whole run's only to within rounding.
