# `waits` charged some ranks' output to the region after it

**Found by** a tester of the answers (a model) that had not written the code. Rank 0 alone wrote at the start of every 24th step. All 36 s of waiting went to `phys`, and none to `output`.

**Cause.** The account placed a delay only by the loss table's entries. Ordinary work that only some ranks have lies above no reference, and so has no entry.

**Fix.** The account compares what the cause and the waiter each have to do in that step, by the medians of the regions that each runs. So it does not matter how many
ranks have the work, or how often. Ranks that share no steps, such as a server and its clients, go by their totals.

**Failed attempts.** A record for each rank and step had to be limited to a few ranks and half of the steps. A tester of the next fix (a model) showed that it charged `land`
where the waiters had as much `sea`, and took 21 s for 600 regions. The waiter's own work is now set off, and each two roles are compared once a step.
Keeping only the 64 largest regions charged half of 200 to the region after them, so all are kept.

**Tests.** Six in `sums::`, from `one_ranks_rare_output_...` on.

**Cost.** Not measured. Where ranks differ in their work, each wait looks at those regions in two steps, and a task of `waits` carries those medians and a number for each rank.
