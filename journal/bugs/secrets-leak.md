# Tokens, files and ids leaked (but for the cluster's totals, fixed)

**Found by** testers (models) that had not written the code.

| Showed as | Cause | Fix | Test |
|---|---|---|---|
| A port above 65535 sent the token to another port | Both clients' libraries take such a port for another | The address is refused | `an_address_whose_port_is_no_port_is_refused`, in Rust and Python |
| Python's export made a private file public | It renamed a new file over the path | It keeps mode and group, follows links, and syncs | `test_an_export_goes_through_a_link_and_keeps_the_mode` |
| `/metrics` counted all groups' traces, runs and jobs | It read the whole catalogue | It counts what the token may see | `metrics_count_only_…` in `crates/cli` |
| Deleting a hidden id gave 404, and 200 once its owner had deleted it | Any id that is gone gave 200, so that a delete can be repeated | The catalogue keeps its latest deletions with their owners. Only those and admins get 200 | `no_route_tells_a_trace_of_another_group_from_none` |
| A queued run was "waiting behind" another group's run or build, by its id (found by reading) | The queue's reason was printed as it is | Only a job of the same trace is named | `a_waiting_job_names_no_job_of_another_trace` |

**Failed attempt.** Answering a hidden id as a deleted one told it from an id that was never given out. Answering 200 to all three would tell someone who mistypes an id that it is deleted.

**Cost.** The catalogue has up to 160 KB more. A user's delete that is repeated after 5,000 later ones gets 404, and so does the delete of a run that expired or went with its trace. `/metrics` takes a pass over the traces. None of it was timed.

**Open.** Runs are numbered across all groups, so the gap between two of a user's own tells how many others were made. It does not tell whose, or whether they still exist.
Numbers for each group do not work, since groups overlap and all who see a run must know it by one name. Numbers from the clock would, at eight digits for every user.
That would hide nothing: each reply has the catalogue's version, which counts all changes and by which late calls are refused, and free disk space and places in the queue are shared too.
That was measured with a user of another group: over 5 and 20 small runs of an admin, the version in that user's replies rose by 10 and 40. Clients send it back, and servers of 0.5.0 compare it, so it cannot be enciphered while they may be asked.
[The skip after a start of all voters](rolled-back-voters-forget.md) hides the count only across that start. A skip at every run would blur one gap, but not the sum of many.

**Expected failure.** `tests/known_issues/cluster/secrets-leak.py`.
