# A server's stall was called ordinary work

**Found by** the judge, on seeds 130000000..130004999. In 130000454, 130001425 and 130002763, the servers write only twice, and stall in one of those writes.
In 130001567, 130002430 and 130002635 they are slow from their second write of five on.

**Cause.** One quick piece is no level, so the table has no entry, and the work was a bottleneck. A first write that is lighter has the same rows.

**Closed** in the second way. No answer calls work ordinary. A bottleneck "is heavy or runs slowly", or with two pieces is "work or a stall".
If some pieces were quicker, the answer [gives the time above them](../denials.md), with both readings. The ranks and the gain are as before.

**Tests.** `doubts::a_servers_work_is_never_called_ordinary`, `judged::servers_that_are_slow_from_their_second_write_get_both_readings` and `judged::work_that_runs_twice_is_not_called_ordinary`.

**Left.** `diagnose --steps` listed no bottleneck for such steps, which has [its own page](lost-ns-omits-losses.md).
