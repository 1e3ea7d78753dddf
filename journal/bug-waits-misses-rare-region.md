# `waits` charged some ranks' output to the region after it

**Found by** a tester of the answers (a model) that had not written the code. Rank 0 alone wrote at the start of every 24th step. All 36 s of waiting went to `phys`, and none to `output`.

**Cause.** The account placed a delay only by the loss table's entries. Ordinary work that only some ranks have lies above no reference, and so has no entry.

**Fix.** The account compares what the cause and the waiter each have to do in that step, by the medians of the regions that each runs. So it does not matter how many
ranks have the work, or how often. Ranks that share no steps, such as a server and its clients, go by their totals.

**Failed attempt.** A record for each rank and step had to be limited to a few ranks and half of the steps.

**Tests.** The last four in `sums::`.

**Cost.** Not measured. Where ranks differ in their work, each wait looks up two steps' regions, and a task of `waits` carries those medians and a number for each rank.
