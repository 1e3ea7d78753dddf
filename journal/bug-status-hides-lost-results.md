# `cluster status` does not show lost graphs, results or summaries (open)

**Found by** a tester of the core (a model) that had not written the code, by reading.

**How it shows.** All three copies of a run's results are gone. Its questions and every backup fail with "damaged or lost on every server", and the status is healthy.

**Cause.** Holders compare their copies with each other, and only chunks are also held against the catalogue.

**No fix was built.** Following the catalogue to every blob, as a backup does, would load every index for each status. The catalogue would need sums of each owner's blobs, as it has of chunks.

**Expected failure.** `tests/known_issues/cluster/status-hides-lost-results.py`.
