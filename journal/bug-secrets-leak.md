# Tokens, files and ids leaked (partly open)

**Found by** testers (models) that had not written the code.

| Showed as | Cause | Fix | Test |
|---|---|---|---|
| A port above 65535 sent the token to another port | Both clients' libraries take such a port for another | The address is refused | `an_address_whose_port_is_no_port_is_refused`, in Rust and Python |
| Python's export made a private file public | It renamed a new file over the path | It keeps mode and group, follows links, and syncs | `test_an_export_goes_through_a_link_and_keeps_the_mode` |
| `/metrics` counted all groups' traces and runs | It read the whole catalogue | It counts what the token may see, which takes a pass over the traces | None |

**Open.** Deleting an id that is gone gives 200, so that a delete can be repeated, and a hidden one gives 404. Runs are numbered across all groups.

**Failed attempt.** Answering a hidden id as a deleted one told it from an id that was never given out, which `private::every_route` rightly refused. The catalogue would have to remember who could see what it has deleted.

**Expected failure.** `tests/known_issues/cluster/secrets-leak.py`.
