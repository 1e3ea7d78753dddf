# A job waited for good behind one that has servers killed

**Found by** a tester of the fixes (a model) that had not written the code. The fix of
[outside-kills-fail-a-run](outside-kills-fail-a-run.md) brought it in, and it was in no release.

**How it showed.** A sound job was "waiting behind build-N" without end. That build had its servers killed below `--memory`, because
their machines had less to give, and the sound job was running at two or three of those deaths.

**Cause.** Both jobs become suspects, and no suspect starts while another is admitted. The killer no longer fails, and stayed
admitted while it was held back.

**Fix.** A job that is held back after a death goes to the end of the queue if another suspect waits. So suspects take turns.

**Test.** `a_job_that_is_held_back_lets_another_suspect_go_first` in `crates/control`. In the tester's script the sound run now goes on beside the kills.

**Cost.** The job that is held back also waits for the other suspects.

**A suspect that waited for disk space** kept its turn, and so held up other suspects for as long as any job ran. The project's own records had that as a lead.
One that stands aside for other jobs now does so for suspects too: `a_suspect_that_waits_for_disk_space_holds_up_no_other` in `crates/control`.
