# A drain lost a chunk that it acknowledged

**Found by** a tester of recovery (a model) that had not written the code.

**How it showed.** Three holders with slow disks were drained while an upload waited for their fsyncs. The upload got 200, all three exited, and no copy stayed.

**Cause.** A server counted as drained when its index was empty twice, a second apart. A write enters the index only after its fsync, and the server's standing was checked only before it.

**Fix.** A holder confirms a write only if it still takes data *after* the write is in its index, and is not drained while any write is under way. So whatever it confirms, it hands over.
Chunks, manifests and a run's results all take that path. The wait of one second is gone.

**Test.** `outages::servers_that_count_as_drained_confirm_no_write_that_was_under_way` in `crates/store`. Before, it found 0 copies.

**Cost.** An upload that meets the start of a drain may get 503, and is sent again.
