# A backup's new folder and its removals were not synced

**Found by** a tester of the libraries (a model) that had not written the code.

**How it showed.** `strace` saw no sync of a new folder's parent. No loss was shown. A removed manifest could have come back after a power loss, without its data.

**Cause.** The folder was made outside `object_store`, which syncs only up to the first folder that it finds, and never after a removal.

**Fix.** Each backup syncs all folders above its own, since an earlier command may have made them and died. Removals are synced, and those of manifests before any data goes.

**Test.** `backups::meddling::each_folder_in_which_a_name_has_changed_…` in `crates/cli`.

**Cost.** Not measured. One sync for each folder above, and at most two for each of the 515 folders within.
