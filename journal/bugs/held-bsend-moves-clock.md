# A buffered send made a right clock look wrong

**Found by** a tester of the fixes (a model) that had not written the code. It was in no release.

A rank of a sound table was moved by 50 ms, by the first fix of [one-way-clocks](one-way-clocks.md), which went by the end of the send. That
entry has the present rule. The test is `receives_that_wait_for_the_senders_next_call_…` in `crates/graph`.
