# `report` hung on full disks, and one refusal ended `advise`

**Found by** a tester (a model) that had not written the code, as parts of `full-disks-hang-reports` and `one-refusal-ends-the-answer`. On a cluster with full disks `report` hung without a word. And `advise` gave nothing if its `--balance` needed more memory than a server had.

**Causes.** On a cluster a run waits for disk space, and the search waited for its runs. It made notes only of changes that the trace does not allow.

**Fixed.** The search hears from a run's leader that an attempt has found no room, and withdraws the run, unless somebody else has asked for it too. That try, or one that is refused for memory, gets a note with the cure, and the answer says how many were left out. If none could be made, `advise` fails with that cause, and a report gives it in place of its advice.

**Cost.** One more call for each try.

**Tests.** `accidents::a_report_on_full_disks_says_why_it_has_no_advice_and_leaves_no_run_waiting`, and `capacity::advice_leaves_out_only_the_change_that_no_server_has_room_for`.
