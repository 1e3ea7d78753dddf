# A snapshot's end could leave a call without its partner (fixed)

A snapshot ends with the last step that all ranks have finished. A large send in that step whose receive was posted in the next one was unlinked, and so was a collective
that its members count to different steps. Its waiting stayed in its own time, and read as a slow transfer.

Random loops, which each rank divides into steps at a place of its own, showed three more ways. A receive is posted in time, but the wait that moves it along is in the next step.
A wildcard that is open at the end has no peer yet. And the partner's call may not have been uploaded, because it is still under way.

| Option | Verdict |
|---|---|
| End with an earlier step across which nothing is open | There may be none |
| End all ranks at one instant | No cause can cross an instant. But after a stall in the last step, the ranks that it has not reached would work on beside it, and hide what mending it gains |
| Let each rank go on to the calls that others closed their halves against | Short, but those calls have partners too: a ring of exchanges takes a survey for each rank |
| **That for three rounds, and then one instant** | `graph/src/remnant.rs`. A job with nothing open across its steps pays no further survey |

A call that is under way at the end keeps its start and its posts, and has no length. A collective that lacks a late member is no longer void for those that had come.
If a rank that owes a call has not been heard from for long enough, the snapshot ends with an earlier step.

**Test.** `snapshots::no_call_loses_its_cause_wherever_ranks_mark_their_steps` holds every call's residual against that in the whole trace. 1,500 seeds passed, with three snapshots each.

## The stall after a change of phase was false

LAMMPS on three ranks, with no marks, minimised and then ran dynamics. In 5 of its 22 snapshots `diagnose` led with "rank 0 took 21.32 s longer than its peers in step 5".
The steps were the 24 outputs of the minimisation. Rank 0 also had a run of calls that came 24 times by chance, in two bursts. Evenness forgives a mark's longest period,
since that may hold a stall, so the bursts beat the true loop on a busy host. One step of that rank then lasted for 20 of the others'. A sealed trace could meet the same.

Among marks of one count, those with most of their calls in one period now lose. And a rank does not join the others' steps with such a mark, unless they too had a round about that long,
as when all wait for one rank's output. Of 158 cuts of that recording, none has two step groups now. Before, 21 of 46 had.

**Test.** `steps::two_bursts_of_calls_that_are_as_many_as_the_steps_are_not_one_ranks_steps`.
