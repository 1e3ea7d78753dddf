# A refused export emptied a link's target

**Found by** a tester of the clients (a model) that had not written the code.

**Showed as** 0 bytes where an earlier export had been. A file of mode 0600 also became 0644, nothing was synced before
the rename, and Ctrl-C left the draft.

**Cause.** Anything but a plain file was opened with truncation before the call.

**Fix.** `draft.rs` follows links to the file, writes beside it, copies its group and mode, syncs, and renames. Only
pipes, devices and a process's open files are written through, and they are not truncated.

**Test.** `export_files::a_file_behind_a_link_is_replaced_only_when_whole_and_keeps_its_mode`. No test cuts the power.

**Cost.** Two syncs. The folder of a link's target must be writable.
