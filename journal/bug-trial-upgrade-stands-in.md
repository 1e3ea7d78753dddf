# A trial on copied folders of 0.4.0 passes for the original (open)

**Found by** a tester of the operator's tools (a model) that had not written the code.

**How it shows.** A stopped cluster of 0.4.0 or earlier is copied, and this release is tried on the copy. The copy has the original's id, ports and tokens,
so a user's upload is confirmed there, and is gone with the trial. Folders that 0.5.0 or a later release has opened show that they are copies.

**Cause.** Those releases bound no folder to a name or to its own birth, so `Identity::load` gives it the name that it is started under.

**Considered, and not built.** The old catalogue has each member's path, which would tell a folder that is elsewhere. But a trial, a move and a restored backup
are then the same bytes at another path. Treating all as copies voids the tokens of every cluster that is moved or restored during its upgrade, and
`upgrade` in `crates/cli` demands that those keep working.

**Way round.** Try the upgrade where clients cannot reach the copy.

**Expected failure.** `tests/known_issues/cluster/trial-upgrade-stands-in.py`.
