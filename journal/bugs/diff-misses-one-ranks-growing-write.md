# One rank's last write that tripled had only one reading

**Found by** a tester of recent fixes (a model) that had not written the code. `diff` said that no cause made 1% of a difference, and the gate passed a twin that was 50% slower.

**Cause.** One rank's write is a delay, and delays were paired only if neither was twice the other.

**Fix.** Single delays in the same one of the last steps are paired at any size, and so get [both readings](diff-calls-slower-restart-quicker.md).

**Test.** `like_work::the_other_reading_holds_however_a_last_write_is_shared_out`. The cost was not measured.
