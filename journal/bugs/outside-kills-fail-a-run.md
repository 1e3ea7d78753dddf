# Kills from outside failed a sound run

**Found by** the project's own records, and a tester (a model) that had not written the code gave it a script.

**How it showed.** After 12 kills before its first save, a run failed with "it keeps killing servers".

**Cause.** Every repeated death added to one count, whatever its cause.

**Fix.** Only deaths over `--memory` can fail a job. Where the others used to, each attempt is now held back, from 1 s and doubling to 5
minutes. Deaths during that wait are not counted.

**Test.** `deaths_with_no_sign_of_a_cause_only_hold_a_job_back_and_only_if_it_saves_nothing` in `crates/control`. It and the test of
ceilings demanded the failure before.

**Cost.** A job that crashes servers, or meets a hard limit under `--memory`, goes on being tried every 5 minutes until it is cancelled. The
run was published after 30 kills.
