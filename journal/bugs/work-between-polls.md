# Short pieces of work between polls are taken for waiting

**Fixed for `why`, `stalls` and `diagnose`.** The loss table keeps compute between polls as a kind of its own, and compares it with the peers'.
The tests are `together::work_between_polls_that_find_nothing_can_be_an_origin` and `statements::a_rank_that_is_slower_between_polls_is_named`.
The rest is how it stood in 0.4.0.

**Found by** a tester of the clients (a model) that had not written the code. 0.3.0 answers the same.

**Shows** in programs that test or probe every 0.1 to 0.2 ms while they compute.

| Recorded under Open MPI | Answer |
|---|---|
| One rank's pieces between failing probes are 2.4 or 3 times as long in one step | "No single origin", 6 times of 6. `diagnose` found no fault where it was asked |
| The same, with an unrelated `MPI_Recv` after the last probe | The right rank, but "a slow transfer", 2 times of 2 |
| A late test succeeds, and `--slow-compute` doubles that rank's work | The median step grows by 8% or 43%, instead of about 100%. The run warns of pauses between polls |

A single piece that stalls for 300 ms came first in `diagnose` in four recordings. In a fifth, on an overloaded machine, the first finding
was that another rank computes 5,675% longer than its peers or more. That one was not traced to its cause.

**Cause.** A trace cannot tell a pause from work, and two rules take it for a pause.

- `blame` leaves compute of up to 2 ms between two polls out of a rank's work, in any region (`excess/epoch/cells.rs`, `why/search.rs`).
- The build [merges](../../docs/graph.md#polling) a habit of such pieces into the wait that ends them, unless they have a region of their own.

**Tried**, on seeds 7100000..7100119 of the judge, which have no wrong rank as things are. Each attempt made its test below pass, and was undone.

| Attempt | Result |
|---|---|
| `blame` leaves out only pauses of up to 10 us | 7100077 calls an innocent rank always slow |
| The build merges no pause of over 10 us in which the trace shows compute | 7100118 loses the origin of a 26 ms stall, and names another rank |

**Not tried.** Counting the pieces as work where their polls end in no success. A program's classes of work do not say whether a poll succeeded.

**Outcome for predictions.** Work and waiting give the same rows, so a run replays both and gives the range: [possible-edges](../possible-edges.md). The tests are the three on pieces in `crates/sim`'s `ends`.
