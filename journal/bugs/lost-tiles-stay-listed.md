# Tiles that vanished under a running server were built again for nearly every read

**Found by** a tester of the core (a model) that had not written the code, in a run under load.

**How it showed.** After the files in `store/cache/` were removed or cut short, `stalls` on 4,096 ranks took 33 s and 95 rebuilds.

**Cause.** A failed read unlists only the entry that it met. A rebuild kept no tile that was still listed, and so threw most of its
work away. Slices were kept in the same way. The cache also went on appending to a file that was cut short, at the wrong offsets, and failed one write for a file that was gone.

**Fix.** A tile or slice is left as it is only if it reads back whole. A file whose size is not the one that was written takes no more.
Unlisting a whole file at its first bad read was rejected: one flipped bit would cost up to 1 GiB of tiles.

**Tests.** `one_rebuild_replaces_all_of_a_windows_tiles_that_were_removed_cut_or_zeroed` in `crates/server`, and
`what_is_put_after_a_file_was_removed_or_cut_short_is_kept` in `crates/store`.

**Cost.** A tile that is delivered twice is read once. The tester's case now takes 1.1 s and 6 rebuilds, on a busy machine.
