# A question about a changed graph killed servers, or thrashed

**Found by** a tester (a model) that had not written the code. One `why` about an `--overlap` of 65,536 ranks took servers of `--memory 1GiB` to 1,500 MiB, and a hard limit killed two of three. With no limit it took 187 s of CPU for 12.

**Cause.** Only surveys reserved memory for an edit. Reads edited with none. Past seven eighths of `--memory` all edits were dropped every 25 ms, also the one in use, so each shard's read edited its window again.

**Fixed.** An edit is made only in a [workshop](../admitting-edits.md), which needs the ledger's leave. A question or a task reserves that with its own memory, and three edits besides, which a shortage does not drop.

**Failed attempt.** At the least `--memory` that admits it, a `why` at 32,768 ranks still peaks at 870 MiB of 790, within the safe hard limit, and takes 24 s of CPU for 9. Shedding the question's own cached windows changed nothing, and was taken out. It now reserves 60 bytes an event more where there is room, so that several do not add up their excess.

**Cost.** A question about a changed graph needs 1 to 1.3 GiB of room at 65,536 ranks and 650 MiB at 32,768, and is refused with that figure. That includes some `waits` and `diagnose` that had stayed within less.

**Tests.** `reshaped::tests::a_question_reserves_the_memory_for_edits_and_keeps_those_that_it_has_in_use`, and the ledger's `readers_of_one_trace_hold_the_room_for_its_edits_once`.
