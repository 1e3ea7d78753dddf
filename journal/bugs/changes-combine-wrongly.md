# Changes did not combine in their documented order

**Found by** testers of the engine and of the clients (models) that had not written the code.

**It showed** in five ways. `--sweep shorten.rank=` kept a removed stall (330 ms for 30). `--shorten by=30%` beside `--remove-stall` gave a step 7 ms for 70. The removal of a
stall in many events swallowed a `--delay`, and left a part under `--balance`. Two `--network`, `--shorten` or `--trim` flags depended on their order. Over HTTP, a second sweep replaced the first.

**Cause.** The server appended a removal to the user's own `shorten` or `mend` clauses, and mends come last. Clauses of one flag applied as they were written. Only the command
line's parser refused a repeated flag.

**Fix.** A scenario keeps `remove_stall` as it was asked, and what the server found in `origins`. That applies before any other change, and is measured on the recording.
It levels a piece's longest blocks, since a later `--trim` would cut any that it left long.
Clauses of one flag are sorted into a documented order, and two that set one cost differently are refused. So is a second sweep, or a second value of `--seed` and its like.

**Tests.** `laws` in `crates/sim` shuffles random flags, and compares with a plain replay of the manual's order.
`combined::a_job_without_its_stall_answers_further_changes_as_one_that_never_stalled`, in `crates/cli`.

**Cost.** None was measured. Where the removal of a spread stall meets a balance, that reads the single events of those tiles.
