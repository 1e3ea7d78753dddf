# Admitting the edits of changed graphs

Any read of a changed graph may edit a whole window, which takes 120 bytes an event: 550 MiB at 65,536 ranks. Reads come from runs, questions, exports and totals,
and all but surveys had [forgotten to reserve that](bugs/changed-graphs-pass-memory.md).

| Option | Why not, or why |
|---|---|
| Each edit reserves its memory | Its reader already holds some. Two readers would then wait for each other |
| Each reader adds an edit to its reservation | Edits of large windows go one at a time, so a server with eight tasks would hold eight times what it uses |
| One lock and one reservation for the server | A tiny edit waits for another user's huge one, as it did |
| **Readers of one trace share a reservation, and take turns in it** | Chosen. The ledger grants it together with the reader's own memory, and counts it once |

Only the last was built. `sim` can edit only through a `Workshop`. The server's asks the ledger for the shared part before each edit. That is free if any reader holds it,
and otherwise waits until a deadline. So a new kind of reader that reserves nothing is slow or refused, and cannot pass `--memory`.

A survey notes the size of its largest edit, about 22 bytes an event for `ocean`. A question reserves three, and a run its last if that fits. A shortage shrinks the cache only to the sum of those.
A pass over many kinds of window may still edit each again, once a pass and no longer once a shard.
