# `diff` told of a start-up that neither run had

**Found by** a tester of real programs and their answers (a model) that had not written the code.

**Showed as** "Start-up and shut-down took 2.703 s against 0 ns". 0.5.0 did not say so.

**Cause.** What was [taken out of a long step](diff-has-wrong-sign.md) came back as time outside the steps.

**Fix.** The summary keeps that amount apart.

**Test.** `like_work::a_long_step_is_spread_by_what_it_took_however_its_work_lies`.

**Cost.** None.
