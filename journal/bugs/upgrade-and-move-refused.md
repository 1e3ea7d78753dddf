# Folders of an earlier release were refused on other machines

**Found by** a tester of the operator's tools (a model) that had not written the code.

**How it showed.** A backup of 0.3.0 was started on new machines while the old ones were off. Servers that came after the first majority ended as copies.

**Cause.** Earlier releases noted no orderly stop, so each such folder counted as one whose server might be paused.

**Fix.** The catalogue notes whether a member's last start was under an earlier release. Such a process cannot talk to this cluster, so a folder
that has noted no start displaces nothing, and is let in. A peer that has not caught up goes by whether it has noted a start itself.

**Test.** `restores::a_folder_that_noted_no_stop_...` in `crates/control`, for peers that have not caught up. It fails without the fix.
The finder's script, with a real 0.3.0, covers the rest.

**Cost.** One byte for each server in the catalogue.
