# A reposted receive hides nothing (open)

**Found by** a tester (a model) that had not written the code.

**Seen.** Ranks call `MPI_Send`, `MPI_Wait`, and at once `MPI_Irecv` for the next exchange. `--overlap` left 544 ms as they were, for a true 503. 0.7.0 did the same.

**Cause.** The `MPI_Irecv` is the rank's next call, so the added wait comes before it, with no work hidden.

**Not fixed.** The wait would have to pass a post of the next exchange. Nothing was built.

**Test.** `tests/known_issues/explanations/reposted-receive-hides-nothing.py` is expected to fail.
