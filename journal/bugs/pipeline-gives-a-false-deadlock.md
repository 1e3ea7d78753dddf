# A pipeline gives a false deadlock (open)

**Found by** a tester (a model) that had not written the code.

**Seen.** A pipeline's first rank calls only `MPI_Isend`, with work between, and waits for all at the step's end. `--merge every=2` "would deadlock", where 545 ms would become 503. 0.7.0 did the same.

**Cause.** Posts with work between them are one exchange until the rank has received or waited, since that work may be packing. So the first rank has one exchange a step, and the others four.

**Not fixed.** The [fix for ranks that also receive](exchange-fixes-broke-answers.md) does not reach it. A peer that comes again after work would tell, but a tile's actions have no peers. Nothing was built.

**Test.** `tests/known_issues/explanations/pipeline-gives-a-false-deadlock.py` is expected to fail.
