# At a range's low end, a write of 10 ms hid a delay of any length

**Found by** a tester of recent fixes (a model) that had not written the code. It came of [the first range for such waits](file-time-follows-its-message.md), and was never released.

**Showed as** a range from 0 for a sender that is 500 ms late, which costs at least 490 ms under either reading.

**Cause.** The low end dropped the messages' edges.

**Fix.** It keeps them, and has the call's length as an edge from its own start.

**Test.** `combined::a_write_hides_a_later_sender_only_until_it_ends` in `crates/cli`. The cost was not measured.
