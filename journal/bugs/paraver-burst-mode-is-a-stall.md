# Steps in Extrae's burst mode became a stall

**Found by** a tester of the clients and connectors (a model) that had not written the code.

**Showed as** a fault of 100 ms with no warning. It has the cause, fix, test and cost of [time with tracing off](paraver-drops-events.md).
