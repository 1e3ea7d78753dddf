# A trace that was cut off with nothing open passed as whole

**Found by** the project's own records.

**Showed as** a clean health report for a table in which one rank stops two steps before the others, or all stop in the middle of a step.

**Cause.** Only unmatched messages, missing collectives or the writer's word counted as signs of a cut.

**Fix.** Three more signs are reported, and bear on the answers:

| Finding | Sign |
|---|---|
| `stops_early` | A rank ends within a step, and as long before the others as the steps that it lacks would take |
| `last_step_is_short` | Nothing follows the last marked step on any rank, and on each it has fewer calls than each of three or more steps before. If those differ, it has under half |
| `stops_before_sending` | A partner posts one more receive a turn after the rank's last send, and outlives it. A record that was lost earlier leaves the last receive its send |

None is refused or trimmed unasked, and no more is possible: the same rows are the whole trace of a job whose rank had no more to do, whose last step is
shorter, or whose tracer lost its last record. A trace that all ranks end at a step's end is a whole trace of fewer steps.

**Tests.** In `matching`, each with a control: `a_rank_that_stops_early_with_nothing_open_is_not_taken_for_whole`,
`a_step_in_which_all_ranks_stop_with_nothing_open_is_not_taken_for_whole` and `an_unmarked_rank_that_stops_before_its_last_send_is_told_from_one_that_lost_a_record`.

**Left.** If steps make unlike numbers of calls, a cut in the second half of the last looks like a short step. Without that margin, a tester of the fix (a model) got the warning on whole
excerpts of MITgcm and LAMMPS. `the_shortest_of_some_unlike_steps_may_come_last` guards against that.

**Cost.** A whole table whose last step is that short on every rank, with no row after it, gets a warning. None of 13 real traces gets a new one.

**Closed in 0.5.0:** the report is true of both twins. See [two-readings.md](../two-readings.md), and `two_readings::a_last_step_that_is_short_or_cut_off` in `crates/cli`.
