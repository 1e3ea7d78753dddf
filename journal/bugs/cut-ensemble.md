# A cut ensemble hid its slow member (two truths, one trace)

**Found by** a tester (a model) that had not written the code. Its script was lost, so the case was rebuilt from its name, with real MPI jobs.

**It showed** in killed jobs whose members never meet. A member of one rank that took twice as long was no fault. In a member of two, it gained 3 ms of 3 s, and a stall of 1.5 s gained 6 ms.

**Cause.** The member that lagged became a step group of its own, and the others' later steps fixed the run's end.

**Fix.** Members with the same regions are an ensemble if most have one pace, within a tenth. Those and the slower ones end with one step (`graph/src/steps/models.rs`). The gains are now 1.48 and 1.50 s.

**Two truths.** Until the job ends, a slow member and another model with fewer, longer steps in the same regions leave the same events. So the label of every answer gives both paces and both readings.
Without a majority, as with two members, each keeps its own steps and they are not compared.

**Tests.** `killed::a_rank_or_an_ensembles_member_that_lags_ends_with_the_same_step_as_the_others` and `two_members_that_have_not_met_keep_their_own_steps_and_get_both_readings` in `crates/graph`.

**Cost.** The other members' later steps are left out, with any stall in them. No time was measured.

**A slow majority.** A second reader (a model) found that the readings were missing if most members are the slow ones, since the median member was compared with the slowest.
The fastest is now, and the label names all members of both paces. The second test no longer exempts that case, and `a_slow_majority_and_another_model_...` builds both twins.
Beside that label, `diagnose` still said "no fault" and `why` "healthy". They now give both readings in their place (`several::members_that_may_be_slow_are_not_called_healthy` in `crates/blame`).
A tester (a model) showed that a third model with other regions got those readings too. Only groups with the same regions are now compared.

**Another model at the slow member's pace.** Those were the regions of a group's first rank, and such a model shared the slow member's group, so `diagnose` said "No fault" again.
The two are now [groups of their own](../components.md), and `blame/src/members.rs` compares the regions of all their ranks. The reply is the two readings above (`several::nor_is_a_member_that_has_the_pace_of_another_model`).

**A member that is under a tenth slower** got neither reading, as a second reader (a model) found. It has made fewer steps, so it is nobody's peer, and it counted as having the same pace.
`diagnose` said that under 1% was lost, where the uncut job has a slow node of 4% or 8%.

The bar between members is now that between peers: 2%, and four standard errors of the two usual steps. It holds in any cut trace, so answers no longer search the label for its words.
`several::a_cut_member_that_is_slightly_slower_gets_both_readings` builds both twins, 3%, 4% and 8% apart, in ensembles of two, three and five. Even members still get "No fault".

An earlier try at this was dropped, since it gave both readings to a healthy job of the judge (seed 132003017). That was a wrong guess: its two models never meet, and have the same regions and paces 2.3% apart,
so it is the healthy twin of a slow member. Its test now allows that doubt and no other. Two sound jobs of the judge's 1,500 from 143000000 get it too.
