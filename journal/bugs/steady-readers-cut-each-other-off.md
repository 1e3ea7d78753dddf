# Slow readers were taken for stopped ones

**Found by** a tester of the core (a model) that had not written the code. No release had it for replies.

**Showed as** two `compare`s of 18 MB over links of 300 kB/s, which cut each other off until one failed.

**Cause.** While others waited, a client had 3 s to take a piece. But the kernel wakes a writer only once a third of its buffer of up to 4 MB has gone. Exports had the same rule.

**Fix.** A client's socket holds at most 256 KiB unsent (`TCP_NOTSENT_LOWAT`). A reply, which cannot be resumed, gets 8 s, and [keeps less memory](slow-reader-blocks-answers.md), so others wait less often.

**Limit.** A client under 32 KiB/s is still cut off while others wait for its memory.

**Test.** `the_kernel_holds_little_for_a_client_…` in `crates/net`. In the tester's script both commands now end in 70 s, at their first try.

**Cost.** More wake-ups for a fast download. Not timed.
