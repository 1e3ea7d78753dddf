# A trial on copied folders of 0.4.0 passed for the original

**Found by** a tester of the operator's tools (a model) that had not written the code.

**How it showed.** A stopped cluster of 0.4.0 or earlier was copied, and the new release was tried on the copy. The copy had the original's id, ports and tokens,
so a user's upload was confirmed there, and was gone with the trial.

**Cause.** Those releases bound no folder to a name, so `Identity::load` gave it the name that it was started under.

**Fix.** Their catalogue has each member's host and path. A voter that finds itself elsewhere, and is not given that as its `--name`, counts as a copy under another name, as later releases' folders do.
It calls none of the original's addresses, and goes on only as a new server or, through `cluster recover`, as a new cluster with new tokens.

**Rejected at first,** because a trial, a move and a restored backup are the same bytes at another path. That still holds, so all three are treated as the one that can lose data.

**Tests.** `upgrade::a_trial_of_the_upgrade_…` in `crates/cli`, for four releases. The tests of an upgrade in place now start the stored servers under their former names, and demand as before that the tokens work.

**Cost.** A cluster of 0.4.0 or earlier whose paths or host names change with its upgrade needs `cluster recover --keep-tokens`, or the `--name` that each server asks for. Under `cluster up` it gets new tokens,
unless it is upgraded before it is moved. Such a folder's log is read once more at its first start, which was not timed.
