# The end of a killed or running job hid one model's stall

**Found by** a tester with programs of its own (a model) that had not written the code. Two models ran side by side, one stalled for 2 s, and the job was killed before they met. `diagnose` found no fault. A snapshot priced a stall of 3 s at "0 ns to 185.8 ms".

**Cause.** All groups are cut at one time, and gains were measured at that end, which the other group keeps.

**Fix.** Whether the job would have waited for that model lies in a future that the trace lacks. So the finding is listed with a range from the replay's gain to all that it lost. `gain_ns` stays what its flags take off this trace.

**Test.** `several::the_end_of_a_job_that_was_cut_off_does_not_hide_one_models_stall`.

**Cost.** Such ranges are wide, also where an earlier coupling had absorbed the stall.
