# With no free byte, `delete` and some questions are refused (open)

**Found by** a tester of the store (a model) that had not written the code. It had been written into the promises as a limit.

**How it shows.** On a home whose disk another program keeps filling, `delete` fails with "the catalogue cannot be written". A question whose lost tiles fit neither disk nor memory is refused too. Nothing is lost.

**Cause.** The catalogue gives up a piece of its reserve for each write, and the other program takes what is left over, until none remains. Tiles have to be somewhere while they are read.

**Attempts.** [Smaller pieces, and slicing again for each block](full-disk-fails-work.md). The first gave five times as long, and the second was dropped.
Writing in place, as [a repeat's votes](open-trace-refuses-a-chunk.md) now do, would need new formats for the log, the identity and the address, and was not tried.
A stock of files that are allocated ahead would run out as the reserve does, since each command replaces three. So only a new format for a home's one copy of the catalogue would do.

**Way round.** Stop the other program, or remove `store/cache/` while the server is stopped.

**Expected failure.** `tests/known_issues/cluster/full-disk-refuses-delete.py`.
