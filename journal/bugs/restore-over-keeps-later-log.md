# A backup that was unpacked over the folders left a later log in one

**Found by** a tester of the operator's tools (a model) that had not written the code. 0.3.0 had it.

**How it showed.** A server got its vote after a backup, which so had no log for it. `tar -xf` left its later log in place, and that undid the restore or mixed with it.

**Cause and fix.** Those of [restore-meets-later-servers](restore-meets-later-servers.md): the restored leader has that server drop its log. The manual also says to empty the folders first.

**Test.** `partings::a_log_that_a_restore_left_in_a_folder_...` in `crates/control`.

**Cost.** None beyond that fix's.
