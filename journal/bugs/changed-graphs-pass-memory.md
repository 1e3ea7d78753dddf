# A question about a changed graph killed servers, or thrashed

**Found by** a tester (a model) that had not written the code. One `why` about an `--overlap` of 65,536 ranks took servers of `--memory 1GiB` to 1,500 MiB, and a hard limit killed two of three. With no limit it took 187 s of CPU for 12.

**Cause.** Only surveys reserved memory for an edit. Reads edited with none. Past seven eighths of `--memory` all edits were dropped every 25 ms, also the one in use, so each shard's read edited its window again.

**Fixed.** An edit is made only in a [workshop](../admitting-edits.md), which needs the ledger's leave. A question reserves that with its own memory, and three edits besides, which a shortage does not drop. So did [a run](changed-run-passes-memory.md) at first.

**Failed attempts.** At first a question reserved only the edits beside its usual estimate. At the least `--memory` that admitted it, a `why` then peaked at 870 MiB of 790 with 32,768 ranks. With 65,536 it still killed two servers of 1,100 MiB, although the script's 1 GiB was refused. Shedding the question's cached windows changed nothing, and was taken out. The estimate was too low: it had counted 16 shards, and none of the tiles that are made. It now counts two whole windows and their making.

**Cost.** A question about a changed graph needs 1,600 MiB of room, or `--memory 1728MiB`, at 65,536 ranks and by the same estimate 800 MiB at 32,768, and is refused with that figure. That included some `steps`, `waits` and `diagnose` that had stayed within less, and near that figure a `why` [was slow](changed-question-is-slow-near-its-memory.md).

**Tests.** `reshaped::tests::a_question_reserves_the_memory_for_edits_and_keeps_those_that_it_has_in_use`, and the ledger's `readers_of_one_trace_hold_the_room_for_its_edits_once`.
