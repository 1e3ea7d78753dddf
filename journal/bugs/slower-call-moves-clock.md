# A rank that lagged had its clock repaired, for calls of two kinds

**Found by** a tester of the clients (a model) that had not written the code, as a lead.

**Showed as** moved times after the import of some steps of a run with `--slow-comm`: 23 clocks were "repaired" by up to 24 ms, with a warning.

**Cause.** With no collective that ties the clocks, a receive shows a wrong clock if it waited for a message that was sent long before. It counted as waiting
if it was 20 us longer than the pair's shortest call of any kind. So a broadcast "waited" for being slower than a receive, and beside a scan, whose length counts as 0, any slow receive did.

**Fix.** A call is compared with those of its own kind.

**Left.** Where small messages really take over 1 ms, as under `--slow-comm by=50000%`, and go one way, the times are also those of a quick network and a clock that is ahead.
The import takes them for that, and warns. This is the remainder of [one-way-clocks](one-way-clocks.md) seen from its other side.

No fix is possible. Two jobs give the same table, byte for byte: one whose messages take 5 ms, and one whose messages take 2 us and whose receiver starts 5 ms early, if each rank counts time from its own start.
So not even a common start tells them apart, and a rule is wrong for one of them. The expected failure makes both tables, and asserts that they are equal.
Clock comparisons in the trace do not turn the repair off, since the recorder's may be no more than each host's time of day.

**Test.** `clocks::a_call_of_a_slower_kind_is_not_taken_to_have_waited` in `crates/graph`.

**Cost.** A wrong clock whose only sign is a kind of call that always waits equally long is no longer repaired. The report still warns of it.

**Closed in 0.5.0:** the import is refused, with a flag for each twin. See [two-readings.md](../two-readings.md), and `two_readings::a_slow_network_or_a_clock_that_is_ahead` in `crates/cli`.
