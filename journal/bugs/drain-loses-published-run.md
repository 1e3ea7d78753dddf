# A drain lost the results of a run that was then published

**Found by** a tester of the core (a model) that had not written the code.

**How it showed.** The three holders of a run's manifest were drained during their fsyncs. The run was published, and every question said that its data was lost.

**Cause, fix and test.** Those of [the drain that lost a chunk](drain-loses-new-chunk.md). The check is the holder's, so it covers blobs too.
