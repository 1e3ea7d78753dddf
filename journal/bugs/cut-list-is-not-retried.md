# A list that a proxy cut was not fetched again

**Found by** a tester of the clients and connectors (a model) that had not written the code.

**Showed as** "use the same release" from the command, and a `JSONDecodeError` from Python. It has the cause, fix, tests and cost of [a proxy's own page](python-mishandles-errors.md).
