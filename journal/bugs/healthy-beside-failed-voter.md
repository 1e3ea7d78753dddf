# The status was healthy while a voter's disk kept all changes from committing (closed)

**Found by** a tester of the core (a model) that had not written the code.

**How it showed.** Of two servers, the follower's syncs failed. Every change got 503, and `cluster status` showed no problem and no missing copy.

**Cause.** The status went by the catalogue, and a verdict on that voter needs its own disk to commit.

**Fix.** The status asks each voter how long its write has lasted. It names those at over 5 s, and counts their copies as missing.

**Test.** `full_disks::a_voter_of_two_that_cannot_write_...` in `crates/control`.

**Cost.** One more call to each voter for a status, beside its other calls. Not timed.
