# Servers on bare mountpoints took uploads that then vanished (partly open)

**Found by** a tester of the operator's tools (a model) that had not written the code.

**How it showed.** Three servers started before their volumes were mounted, joined as new and acknowledged chunks. Once the volumes were mounted over them, those chunks had no copy in reach.

**Cause.** An empty folder is a new server, and took data at once, however many had appeared in the folders of servers that were still needed.

**Fix.** Once that is so on two or more machines, those servers hold no data, each until its old one is forgotten. A trace does not wait for a server that has taken no data in its time. One such machine alone is one lost disk, which the copies allow for.

**Test.** `custody::folders_that_turn_up_empty_on_two_machines_…` in `crates/control`.

**What did not work.** With only the first rule, 31 of 512 reads got 503 after the remount, since the newcomers still counted as possible holders. Releasing all of them once one old server was back left 7.

**Left.** They still join, so after the remount they are listed as needed until they are forgotten, which loses nothing. Refusing to start would also keep out two machines that were really wiped.

**Expected failure.** `tests/known_issues/cluster/bare-mountpoint-hides-chunks.py`.
