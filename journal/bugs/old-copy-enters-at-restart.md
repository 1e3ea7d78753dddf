# An old copy got in while its cluster started

**Found by** a tester of the operator's tools (a model) that had not written the code.

**How it showed.** An old backup of one server started on another machine while the others were starting. It was let in, and the true folder ended as a copy.

**Cause.** A peer that had not caught up did not know the server's last start, admitted the copy, and later relied on that.

**Fix.** Until then it looks the last start up in its log. If that log may be older than all the starts that the folder remembers, the caller
waits until the peer has caught up. And a server that has not joined no longer ends a twin that calls it, since it may itself be the copy.

**Test.** `restores::an_old_copy_is_kept_out_...` in `crates/control`. It failed before.

**Cost.** A server that is starting replays its log for each connection of a peer that has moved.
