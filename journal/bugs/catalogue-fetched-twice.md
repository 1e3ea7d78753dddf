# A server that had just fetched a large catalogue began to fetch it again

**Found by** the project's own test `a_large_catalogue_is_sent_once_to_each_server_and_in_small_pieces`, which failed in 6 of 320 runs. It was in no release.

**How it showed.** The leader sent 28 MB to three servers for the usual 24.

**Cause.** A reply says "fetch the whole" if the copy was far behind when it *asked*. One that arrived over 50 ms after the fetch had ended was obeyed,
although a few small changes would now have done.

**Failed attempt.** Waiting before the test's measurement, on the guess that the bytes were Raft's. Logging each fetch showed the second one.

**Fix.** A copy that has moved on since it asked asks again.

**Test.** `a_reply_that_was_on_its_way_during_a_fetch_starts_no_other` in `crates/control` failed 48 of 48 times without the fix. With it, the first test passed 500 of 500 times, unchanged.

**Cost.** One more small call in that case.
