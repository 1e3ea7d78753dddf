# A former voter's log refused a server that had moved

**Found by** a tester of the operator's tools (a model) that had not written the code.

**How it showed.** After an upgrade from 0.3.0 all servers were stopped, one moved, and all started. The moved one ended as a copy, though its folder was the only one.

**Cause.** Since [old-copy-enters-at-restart](old-copy-enters-at-restart.md), a peer that has not caught up looks the last start up in its log. That of a
former voter, or of one that missed the upgrade, named a start under 0.3.0. No folder lists those, and that was taken as proof of a copy.

**Fix.** A logged start under an earlier release proves nothing, and the other checks decide.

**Test.** `twins::tests::only_a_logged_start_...` in `crates/control`. It came with the fix; the finder's script, with a real 0.3.0, failed before.

**Cost.** None measured.
