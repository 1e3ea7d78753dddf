# A run of a changed graph passed `--memory`

**Found by** a tester (a model) that had not written the code, in the fix of [questions that did](changed-graphs-pass-memory.md). `--merge every=3 --overlap` of 8,192 ranks took 250 MiB on a server of 160 MiB, where 0.7.0 took 146. An `--overlap` of 65,536 ranks killed a server of 1,100 MiB at the safe hard limit.

**Causes.**

- Each task kept three edits that no shortage could drop. The run had been admitted without them, and a task that exceeds the room goes ahead once it is alone.
- An edit's size left out its maps' nodes and its lists' spare room.
- A survey reserved an eighth of an edit's making for the state that it holds, so two went side by side where one fitted.
- The planner opened windows in memory that the edit needed.

**Fixed.** A run goes through its windows in order, so a task keeps only its last edit, and only as far as that fits into the room. Sizes count maps, and states have no spare room. A survey reserves a quarter. The planner opens windows in what the edit leaves.

**Not tried.** Admitting a run with its three edits would refuse runs that 0.7.0 made.

The two cases now peak at 161 MiB, and at 1,291 MiB with the build.

**Cost.** A server with little room edits some windows again, as 0.7.0 did. The first case took 63 s of CPU for 31, once each and on a very busy machine. Each edit copies its state once more. A question about a merge is refused a little sooner.

**Test.** `reshaped::tests::a_run_that_barely_fits_reserves_no_more_than_the_room`.
