# Untouched folders can elect a trial (closed)

**Found by** a tester (a model) that had not written the code, when it checked the fix of [untouched-folder-backs-the-trial](untouched-folder-backs-the-trial.md). Release 0.3.0 has it too.

**It shows** when five voters start from one real folder, two of an untouched backup and two of a trial of that backup that has restarted more often.
The trial led in six starts of six, four servers gave 404 for a confirmed trace, and the real one exited. It keeps its log, and `--take-over` there brought the trace back.

**Cause**, by reading. `is_enough` lets a voter start on any three of its four peers' answers, so the real folder's objection is not needed.

**No fix was tried.** A voter that has met two histories would have to leave out the answers of folders from before they parted.

**Test.** `tests/known_issues/cluster/untouched-folders-elect-the-trial.py` is the expected failure.

**Outcome,** by [one cluster id](../one-cluster-id.md), which replaced the fixes and tests above. Copies are suspect, and a trial has another id, so no such mix starts. `cluster recover` refuses to choose between two histories.
The test is `founding::a_mix_of_real_untouched_and_tried_...` in `crates/control`.
