# A clock that is ahead goes unnoticed where messages go one way

**Found by** the project's own records: 1 of 64 jobs in [broken-input.md](../broken-input.md).

**Showed as** 1,400 ms for a run of 400. Four ranks send to a fifth, whose clock is 1 s ahead, in a trace with no collectives and no clock comparisons.

**Cause.** Such a clock breaks no causality. It was noticed only by a receive that waited longer than the others without a longer flight, and a centre
that waits equally long in every step has none.

**Fix.** A clock is also wrong if most receives of a pair last over 1 ms, and begin over 1 ms after the sender has posted its next message. No library takes
that long over a message that has arrived. Both bounds grow by 100 ns a byte, and the size must be known.
The first form of the rule went by the end of the send. A tester of the fix (a model) showed that it moved a right clock where a buffered send moves only in the sender's next call.
So a centre that waits equally long keeps a clock that is less than a step ahead.

**Left.** A receiver that never waits gives the same rows with a clock that is 1 s ahead as with a start that is 1 s late, so no rule can be right for both.
Its times are kept, and `clocks_unchecked` gives both readings and the size of the doubt.
Likewise a one-way network of 5 ms gives the same rows as a clock that is 5 ms ahead, and is reported as `clock_repaired`. With replies, its times are kept.

**Tests.** `clocks::a_centre_that_always_waits_as_long_for_messages_of_long_before_is_ahead`, `clocks::a_centre_that_starts_late_and_never_waits_may_be_ahead` and
`clocks::receives_that_wait_for_the_senders_next_call_or_copy_an_unknown_size_keep_their_clock`.

**Cost.** A warning on a right trace with no collective, in which a receiver starts over 0.5 ms late and never waits.

**Closed in 0.5.0:** the import is refused, with a flag for each twin. See [two-readings.md](../two-readings.md), and `two_readings::a_late_start_or_a_clock_that_is_ahead` in `crates/cli`.
