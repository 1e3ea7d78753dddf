# Changed graphs went ahead of other users, and were surveyed again

**Found by** a tester (a model) that had not written the code. A tiny `--overlap` took up to 2.7 s beside another user's `--merge`. In a home, a stored `diagnose` of an overlap took 2.5 s of CPU, and the same `run` again 5.

**Causes.** All edits shared one pool and one lock, at the priority of the threads that move bytes. Opening or submitting a run surveyed its graph before anything else, and a survey was kept only in memory.

**Fixed.** Edits take turns by trace, on pools that are shared by user and size, at a run's priority. A submit looks for a published run first. A survey is stored as a loss table is, under the hashes of all tiles, the topology's text, the graph's generation and the program's build.

**Cost.** A first survey asks its keepers once more. Stored surveys last as long as their trace.

**Test.** `reshaped::tests::a_graph_is_surveyed_once_and_not_at_all_for_a_run_that_is_published`. The pools' fairness is that of `pools::tests`.

## Work grew as the square of a rank's peers

Each rank sends rank 0 a message. From 6,554 to 65,536 ranks, `--place order=best` went from 0.2 to 8 s of CPU. `--merge` did the like, and no longer does: it goes from 0.5 to 3 s.

**Cause.** `sim/src/reshape/search.rs` walked all of rank 0's peers for each rank that would like its node.

**Fix.** It keeps each rank's traffic by node, and updates that at a swap. That takes one more table entry for each pair of a rank and a node that it talks to. From 8,192 to 65,536 ranks it now goes from 0.13 to 0.8 s, in a development build.

**Test.** `reshape::search::tests::a_rank_with_very_many_peers_keeps_the_dearest`, which would take hours without it.
