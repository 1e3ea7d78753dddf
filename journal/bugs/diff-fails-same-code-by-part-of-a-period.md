# `diff` failed the same code if a run ended between two outputs

**Found by** a tester of recent fixes (a model) that had not written the code. With output every 20 steps, a run of 100 was 10% slower than one of 30.

**Cause.** The short run has one output where one and a half are due. A first read had hidden that, until it [was spread](diff-passes-slower-run-beside-read-and-output.md).

**Fix.** Where both have long steps at the same period, the shorter is given as many for each step, and a note says so.

**Failed attempt.** Leaving out a beat in the very first step made 41 of 200 random pairs wrong.

**Test.** `like_work::a_run_that_ends_between_two_outputs_is_no_quicker`. The cost was not measured.
