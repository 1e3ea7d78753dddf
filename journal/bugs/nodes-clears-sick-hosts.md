# `nodes` and `diagnose` cleared sick hosts

**Found by** testers of reports and of the cluster (models) that had not written the code.

| What showed | Cause | Fix | Test |
|---|---|---|---|
| A host that was 50% slower in everything was not excluded if start-up was a sixth of the job | Its slower regions had to be most of all its compute, but start-up is a finding of its own | Only compute in steps counts | `sick_hosts::neither_a_long_start_up_nor_jobs_of_one_node_clear_a_host` |
| Three jobs of one node took a sick host off the list | Every job counted as a clean one | A job counts only if the host's ranks had as many peers elsewhere, and were in no lasting finding | The same |
| A host that hung three jobs had held up none | Hangs were not charged | They are, by their length. A deadlock is the program's | `hangs` in `diff/tests/runs` |
| On full disks, jobs were left out and the rest came out clean | A summary that could not be made became a note. So did a trace of an earlier release | The first is [used from memory](nodes-refused-on-full-disk.md), and the second is built again | `accidents::every_read_answers_on_a_full_disk_and_nodes_leaves_out_no_job` |
| "No host held up a job" beside a host with slow links | Links are not looked at, since one job has no sound run to hold them against | The answer names what was looked at, and says that `diff` finds slow links. `nodes` still does not charge them | `sick_hosts::a_clean_answer_says_what_was_not_looked_at` |

The testers' scripts showed each row on 0.5.0.

**Cost.** Not measured. `nodes` is refused while a job cannot be read, and after an upgrade it waits for the traces that have no summary to be built again.
