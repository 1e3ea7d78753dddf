# Ranks are timed together by who talks to whom

## The problem

A step ends when the last rank of its group leaves it, and groups went by step numbers and times alone. Two models that mark the same numbers and never meet were one group, timed by the slower.
That one guess lay behind [denied losses](bugs/models-apart-share-steps.md), [another model's work as the cause](bugs/innocent-rank-leads.md) and [a hidden slow member](bugs/cut-ensemble.md).
The test for a task farm had its own notion of linked ranks, [which start-up fooled](bugs/ensemble-taken-for-farm.md).

## The design

- Every survey notes a rank's partners in the steps between its first and its last (`graph/src/survey/links.rs`). The first and the last are left out, since they may hold start-up and shut-down.
  With four steps or fewer the last counts too. Without that, a coupling in every fourth step split a four-step trace of 0.6.0 into three groups, and its stored runs lost their detail.
  A batch whose partners are all known is skipped.
- A *component* is the ranks that those link. Each is sorted into groups by itself, and the farm test uses the same components.
- Ranks that deal with nobody count as one component, or a job without communication would have a group for each rank.
- There is room for 16 groups. Beyond that, components with the same regions share one.
- The plan says which groups are linked. A rank is no longer a candidate for a loss in a group that it never meets.
- Members with the same steps and work are each other's peers, unless one has half of the ranks. Their slowdowns are booked once, and mended and explained in each group.
- A slower member that is no peer gets both readings (`blame/src/members.rs`). What a member lost while another outlasted it is the doubt `apart`.

## What was tried

The 30 seeds are the 14 of 132000000..132004999 that were put down to this cause or its prototype, and the 16 of the bugs' pages.

| Option | Result |
|---|---|
| The prototype: the contacts that cut traces keep, in every survey, and traffic with three posts | Not built on. It looks at every half, keeps up to 64 contacts of 32 bytes a rank, and three barriers in a found first step with one in the last would link two models |
| Groups by component, and all alike ranks with the same steps as peers | 26 of the 30 are right. Three name a wrong rank (122000429, 130002626, 130003201), and 132000270 has a claim that the checker rejects |
| That way of making peers | Dropped on reading the code. A slowdown was booked and mended only in the peers' first group, so one of all members would gain nothing. And the larger of two models sets the median for both |
| No peers across components | Not built. A member on a slow node would have nobody to be compared with |
| One group for three or more alike members | Not built. It keeps the bug for the commonest ensembles |
| Deleting the vote on members' paces in `models.rs` | Not done. It only chooses where a cut trace ends, and members are peers only if they end with the same step |
| Moving a cut back until each receive has its send | Not built. Where ranks mark a step on different sides of a message, no cut by number has that. Tables now get the remnants that recordings had |
| Equal groups in the order of their events, as before | Group 0 was the member that polled most. Three of 387 programs were then "healthy" in a step of the wrong model. They now go by rank |
| Ignoring a marginal cell where a wait is listed | No change in 130002626. The cell came in where a replay is doubted, and is ignored there |

Each of the four seeds was then mended by one change: the order of a sentence, the marginal cell, remnants for tables, and leaving out another group's late poll in a step of usual length.

Two more faults came to light. `why` [understated the gain](bugs/step-before-coupling-gains-less.md) of a step that ends just before a coupling.
And once denials were measured, a member that stalled for half its run was "no fault" again, since the run was no longer for it. That led to the doubt `apart`.

A tester (a model) then found that `diff` and the trend of `watch` went by group 0 alone. Where any other of 2 to 16 members slowed down and cost the run 21%, `diff` gave 0.0%, and `--max-slowdown` went by that.
Both now end a step with the last of the groups that make it side by side (`Outline::job_step_ends`, and `ensembles::` in `crates/diff`).

## Results

These are the 204 coupled programs of 134000000..134001799, to which nothing was adjusted. "After" is the first commit of this change, which also had four mended rules of the judge's scoring.

| | 0.6.0 | After |
|---|---|---|
| `stalls` and `why`: false healthy, or a wrong rank | 6 | 1 |
| `diagnose --steps`: understated | 3 | 0 |
| `diagnose`: an invented finding | 2 | 1 |
| `diagnose`: a claim that the checker rejects | 1 | 1 |
| Faults found | 211 | 211 |

What is left was there before. In the killed job of 134000936, frequent stalls of 5% lie within the 6% of scatter that the answer states. 134001393 is a finding of slower calls,
and in 134000625 the flags that even out two roles add nothing. The last two were not examined.

From seed 139000000 on, three in ten coupled programs of seven or more ranks are ensembles of three to six members. Of the 130 coupled programs in 139000000..139001199, `stalls` and `why` were right in 129 and undecided in one, and `diagnose` had no miss.

Nine real traces have the same groups, the same time in steps, the same lost time and the same first four findings as under 0.6.0.

**Cost.** Noting partners took 0.04% of the processor's samples while 5.2 million events were generated, built and answered, where the `graph` crate took 6.0%. That is a few samples of 8,000, in a build without full optimisation.
A task farm without marks is surveyed once more, since only steps show which messages lie in the loop. That was not timed.

**Limits.** `apart::an_unrelated_job_in_the_trace_changes_no_step_and_no_origin` holds for marked steps. Without marks, the loop that most ranks share is still chosen over the whole job.
In an ensemble of over 16 members, a quicker member's stall lengthens no step, and `why` names it beside the step. One message in mid-run links two models.
