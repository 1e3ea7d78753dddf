# Start-up became the first found step

It is one of the two bugs of time-outside-steps-is-misread. **Found by** a tester (a model) that had not written the code. An unmarked job read its input for 1 s, met in one barrier and began its loop. The reading was in step 1, so a branch that only read for longer failed the gate. **It is fixed.**

**Cause.** The first step took all earlier events if they were fewer than half a step's, whatever they were.

**Fix.** It begins no earlier than after the last call or block that comes before all of the loop's own. A call that comes once before the loop and once after it is not the loop's.

**Left.** If start-up makes a call that the loop makes too, from the same place, what follows that call can still lie in step 1. So does set-up that no call parts from the loop, which has the rows of a stall there. `diagnose` gives such a finding both readings (`openings::set_up_that_no_call_parts_from_the_first_step_gets_both_readings` in `crates/blame`).

**Test.** `steps::a_start_up_of_few_calls_is_in_no_step` in `crates/graph`.
