# `watch` freezes beside a hung disk (closed)

A part of `bad-disk-stalls-work`. **Found by** a tester (a model) that had not written the code. While one server's disk hung, some jobs' findings stood still, though snapshots worked.

**Cause.** The store asks another holder when a read is late. But a look read its own server's chunks directly, and that server still answered pings, so the owner waited for it.

**Fix.** `server/src/watch/disk.rs` knows when each such read began. Work beside a read that has taken 5 s fails, and is done again. Until that read ends, the server takes no look and no share of one, and reads through the store.
A deadline for looks was not chosen: on a busy cluster it would repeat work that is only late.

A look also held its memory while it gathered, whoever waited for it. It now gives it up then too. That was found by reading, and has no test.

**Test.** `work_is_given_up_and_the_disk_left_alone_while_a_read_hangs`.

**Cost.** Three short locks for each chunk that is read.
