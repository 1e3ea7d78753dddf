# Estimated clocks were told as fact

**Found by** the project's own judge, in seeds 801, 52003298 and 52001329, and its journal. **It is partly fixed.**

**It showed** as 10.6 ms of communication for 32.7 with no range, in a pipeline whose repaired clocks were 22 ms off. Under drift, `why` named a rank that only waited in a collective write.

**Causes.** Where messages go one way, their flights and the offsets give the same rows, and nothing kept how much room was left. Collective writes were no evidence if drift over a long pause moved their exits apart. And a plan did not say that clocks were estimated if all had been fitted with knots.

**Fix.** The build adds up the room along the shortest way between clocks (`clock/slack.rs`), taking no message for slower than 50 us and 2 ns a byte. That widens the range of a prediction, and that of the gain from communication. Bandwidths of 8 and 400 Gbit/s are rivals of the fitted one. Exits are compared after their steady drift is taken out.

**Left.** A clock that jumps back still shifts a call, and shortens the compute after it. The fit allows rates within 2,000 ppm, so it cannot follow a jump, and a clock is a function of the local time, which then repeats. In seed 52001329, clocks that are 17 us off still tie a reduce to the wrong inner rank; `why` says that this hop goes by the times. No fix of either was tried.

**Tests.** `true_clocks::collective_writes_tie_clocks_across_a_long_pause` and `true_clocks::the_slack_of_a_pipelines_clocks_covers_their_errors` in `crates/graph`, and `leeway` in `crates/sim`.

**Cost.** Two searches for shortest paths in each build that repairs clocks. It was not timed.
