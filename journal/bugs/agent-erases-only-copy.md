# Agents erased a recording's only copy

**Found by** testers of live jobs and of backups (models) that had not written the code.

**How it showed.** A job that ran through a restore never sent what the backup lacked, and then removed its spool. With one
unrecorded rank, the others removed their files, and nothing could seal the trace. While a cluster had one machine, jobs gave up their
trace's name, and those that had dropped chunks never uploaded again. A failed last upload warned nobody.

**Cause.** A rank removed its file when its cursor reached the end. The cursor named only the trace's id, which a restore keeps.
Any 409 counted as a name that is taken.

**Fix.** `Spool::remove_saved` is now the only code that removes a recorded rank's file, for agents, `record` and `slurm collect`.
A cursor also names the cluster, which `POST /v1/uploads` now gives, and agents begin their upload anew after any failure and every 30 s.
A file that has dropped chunks goes on from the first that it has, and the job warns. A name is given up only on the refusal
that says so, or if a trace with another source is seen to have it.

| What is removed | What proves it safe |
|---|---|
| A rank's file, if the seal says that all ranks are whole | The sealed trace acknowledges the rank's declaration again. Its hash covers every chunk, and the seal has checked them against it |
| A rank's file, if the trace was cut | The sealed trace acknowledges every chunk again, and the seal kept at least as many chunks as all the files number, so none lies behind a gap |
| Both | The seal is the same before and after, and the file has the inode and length that it had when it was read. A damaged file is kept |
| A file with only its header | The same process has just made it, and has recorded nothing in it |
| A folder | Only known notes are unlinked, and then `rmdir` is called, which fails if anything else is there |
| Chunks dropped for `--spool-limit` | Only their acknowledgement. A later restore can lose them |

**After such a loss.** Messages match by their order, so no graph can be built across a gap, and at first only the steps before it answered.
Now `slurm collect` and `import --partial` also make `NAME-after-gap` of what follows (`formats/src/table/after_gap`), from the spool and from the later chunks that the cluster still holds.
All ranks begin with the first step that is whole on all, or without marks after the first global collective. Messages that cross that line are left out as in a table's excerpt: by counting back from the end if the job finished, and otherwise by their times.
A file that drops chunks keeps their host, regions, settings and last clock sample, which raised spools to version 4. A call path that only a lost chunk spelt out is absent. The spool is kept, since the new trace is no copy of its bytes.

**Not taken.** One agent could remove all files, but 65,536 unlinks do not fit the end of a job. So each host removes those that it declared.
The cluster's id in the reply's header would have needed no new field, but clusters without a secret send none.

**Tests.** In `record::only_copy`: `a_job_sends_a_restored_cluster_what_the_backup_lacks`, `a_launch_with_an_unrecorded_rank_keeps_its_spool_for_a_partial_trace`
and `a_failed_last_upload_warns_and_is_collected_into_the_jobs_own_cluster`. In the agent: `only_a_name_that_is_taken_is_given_up`.
`record::gaps` has two gaps in a job whose messages cross its steps, and a lost start without marks.

**Cost.** Nothing for a recorded call. Under the prolog, each host makes five more requests at the end, and waits up to 0.6 s for the seal.
After a restore or a recovery, jobs send their whole spools again. After a gap, the chunks before it are downloaded twice and the later ones up to four times. None of that was timed.
