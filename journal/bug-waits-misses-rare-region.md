# `waits` charged one rank's output to the region after it (partly fixed)

**Found by** a tester of the answers (a model) that had not written the code. Rank 0 alone wrote at the start of every 24th step. All 36 s of waiting went to `phys`, and none to `output`.

**Cause.** The account placed a delay only by the loss table's entries. Work that one rank has at a rhythm has no reference, and so no entry.

**Fix.** The account also knows the compute that the same few ranks have in at most half of the steps. Few is up to the square root of the peers' number, which bounds the list. Other work without an entry is still charged to the region that its rank came from (`tests/known_issues/explanations/waits-misses-rare-region.many.py`).

**Test.** `sums::one_ranks_rare_output_is_charged_though_other_work_follows_it`.

**Cost.** Not measured. `waits` holds one more record for each such rank and step.
