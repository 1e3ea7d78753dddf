# Estimated clocks were told as fact

**Found by** the project's own judge, in seeds 801, 52003298 and 52001329, and its journal. **It is partly fixed.**

**It showed** as 10.6 ms of communication for 32.7 with no range, in a pipeline whose repaired clocks were 22 ms off. Under drift, `why` named a rank that only waited in a collective write.

**Causes.** Where messages go one way, their flights and the offsets give the same rows, and nothing kept how much room was left. Collective writes were no evidence if drift over a long pause moved their exits apart. And a plan did not say that clocks were estimated if all had been fitted with knots.

**Fix.** The build adds up the room along the shortest way between clocks (`clock/slack.rs`), taking no message for slower than 50 us and 2 ns a byte. That widens the range of a prediction, and that of the gain from communication. Bandwidths of 8 and 400 Gbit/s are rivals of the fitted one. Exits are compared after their steady drift is taken out.

The fit allows rates within 2,000 ppm, so it could not follow a clock that jumps. Jumps now come out first (`clock/jumps.rs`). The difference of two clocks is read at each exit from a meeting and at each message. A lasting step in it is a jump if no slower call
or network explains it, and the other ties agree. Earlier versions found jumps in two programs that had none: one took the waits for non-blocking collectives for exits, and one took a late receiver for a waiting one. In 1,000 fresh programs under drift it finds none.

**Left.**

- We set one node's clock forward by 2, 20 or 300 ms in the 848 of those that have several nodes. The jump was found in 695, and in 623 of those at most two events of any rank were over 0.1 ms off.
  In most of the misses that we looked at, messages go one way and are not waited for, or scatter by over an eighth of the jump. A jump within the first or last three exchanges is not found either.
  If calls then still end before their causes, the health report now says that no clocks explain them and by how much any length may be off, and ranges widen by as much. The figures themselves stay wrong.
- A tester (a model) found that a missed jump can do far more. In a ring of 8 equal ranks, one of 5 ms gave "ranks 5..7 computed up to 760.8 ms more" in a run of 0.8 s.
  Calls that still end before their causes are moved later in every step, and the compute after each is shortened. The health report says that the error adds up, but `diagnose` lists it as a finding. No fix was tried.
- In seed 52001329, repaired clocks are 5 to 17 us off, within the room that their messages leave. A reduce's inner rank then seems to leave before its child enters, and is tied to the member that came before; `why` says that this hop goes by the times.
  232 of 3,053 waits get another cause than under true clocks. Dropping such edges would turn waits of up to 94 ms into fixed costs, and members that run in step offer many false bounds for the clocks, so neither was built.
  A later entry under a clock that is less ahead gives the same rows. So `waits` now says how much waiting may have been for another member, and `combined::a_wait_that_estimated_clocks_tie_...` builds both twins.
- In seed 130001921, all stages of a pipeline stall once. The repair finds 18 jumps in clocks that have only offsets, and so makes up a stall of one rank.
  In 130004402 only fences and collective writes tie two nodes, whose clocks are not seen to differ, and a wait in a write is that rank's stall. Nothing was tried, and `judged::` in `crates/blame` has an expected failure for each.

**Tests.** `jumps`, `true_clocks::collective_writes_tie_clocks_across_a_long_pause` and `true_clocks::the_slack_of_a_pipelines_clocks_covers_their_errors` in `crates/graph`, and `leeway` in `crates/sim`.
The expected failures are `explanations/estimated-clocks-told-as-fact.jump.py` and `.ring.py`.

**Cost.** Each build that repairs clocks makes two searches for shortest paths, copies its sample, and sorts it once more for each moment with a jump. It was not timed.
