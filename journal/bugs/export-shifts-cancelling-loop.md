# An export moved the rows of a loop that cancels its receives

It is one of the three bugs of exports-are-wrong. **Found by** a tester (a model) that had not written the code. Of 12,183 rows, 12,141 came back up to 8 us off. 0.6.0 was right. **It is fixed.**

**Cause.** A loop that posts, tests and cancels is merged into one call, and its last posts change places with its first. Past 4,096 calls the first ones were already merged, so each post took one event off the loop's front, and no time. The loop's other events were then laid out from its old start.

**Fix.** A merged loop that posts receives remembers its first calls. They come out of it with their own times, just as from a loop that is not merged yet, and the loop begins after them.

**Cost.** Up to 4,096 more calls in memory for a rank that is in such a loop. A loop with more posts in one turn than that still moves rows.

**Test.** `exports::a_long_loop_that_cancels_its_receives_keeps_the_times_of_its_rows` in `crates/cli`, which fails with 0.7.0.
