# An earlier release opened an upgraded folder that had no log

**Found by** a tester of the operator's tools (a model) that had not written the code.

**How it showed.** After about one upgrade of three, 0.3.0 still started on the folders of servers without a vote. No data was seen to be lost or wrong.

**Cause.** Earlier releases are kept out by the format of the log and of `identity`. Such a server has no log, and wrote `identity` only when the voters changed.

**Fix.** A server also writes it when it first joins under this release.

**Test.** `restores::an_upgrade_closes_a_folder_...` in `crates/control`.

**Cost.** One more write at an upgrade.
