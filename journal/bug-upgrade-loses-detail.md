# A published run lost its detail at an upgrade

**Partly open.**

**Found by** the project's own records, and shown on the released binaries by a tester of the operator's tools (a model) that had not written the code.

**It showed** as a refusal of `why`, `export` and `waits --steps` for every run of an earlier release, even where nothing in the
model had changed for it. Runs of 0.3.0 store no totals, so they would have lost `waits` too.

**Cause.** Detail is simulated again, and a run counted as beyond that as soon as the version of its model or graph was old.

**Fix.** The first question that needs detail submits the run's first variant again. If that *successor* has the same digest, it answers
under the earlier run's id. Otherwise the refusal stays, with the command that runs the scenario again. Release 0.1.0 hashed its
digests in another way, so its runs get no successor.

Replaying the old outline on the new graph was not chosen: it fails as soon as windows end elsewhere, has no checkpoints, and finds a
mismatch only in the middle of an answer.

**Test.** `upgrade::a_released_run_has_detail_unless_its_timeline_has_changed_and_chosen_steps_are_kept`, in `crates/cli`.

**Cost.** The first such question waits for one run, which stays in the list. A run whose timeline the new model changes keeps only its summaries.

**Expected failure.** `tests/known_issues/answers/upgrade-loses-detail.py`, on a run of 0.2.0 whose timeline has changed.
