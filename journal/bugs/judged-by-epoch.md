# Whatever filled an epoch passed for usual

**Found by** a tester of the answers (a model) that had not written the code, and the project's own records.

**How it showed.** 321 stalls of 300 ms in a row gave a `lost_ns` of 0. A rank that was slow for 400 of 1,000 steps was
"always slow". A network that was slow for one whole epoch, or for over seven eighths of the run, lost nothing.

**Cause.** Each epoch decided alone what is usual, ordinary and throughout. At 65,536 ranks an epoch is 32 steps.

**Fix.** A group with several epochs is first surveyed: each rank's level in each epoch goes into a histogram, whose
size does not grow with the run. The usual levels, and the ranks that are slow throughout, follow from all of them, and
each epoch is then examined against those. Ordinary load, owners and the network are judged on the merged table. A
stretch is joined across the ends of epochs, with the few steps that lie beyond one. Eight steps now show a network that
is three times as fast, and cuts bear out slow transfers that no residual shows.

**Not chosen.** Reading each shard through the whole run, which would need no epochs: one shard's cells for an hour take
about a gigabyte, and its tiles lie on every server.

**Left.** A stretch must still stand out from its rank's scatter within one epoch.

**Test.** `sizes::alike_in_any_epochs` holds `diagnose`, `stalls`, `steps` and `why` to the same answers in 1, 2, 3, 5
and 10 epochs, for six tests' faults.

**Cost.** It is in [large-runs-are-sampled.md](large-runs-are-sampled.md).
