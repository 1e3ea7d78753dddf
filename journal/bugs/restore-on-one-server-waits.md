# A restore on one server waited a minute

**Found by** a tester of the operator's tools (a model) that had not written the code.

**How it showed.** A cluster was founded, and after 60 s the restore failed without naming `--alone`. Nothing was lost.

**Cause.** The restore founds its cluster with the restore begun, and the check for a second machine ran only before that state.

**Fix.** The check runs until the restore is complete. After a founding, the command gives further servers 10 s to join, and then fails with a cure that names `serve --alone`.

**Rejected.** Refusing before the founding would also have refused a restore that names one server while others have `--join`.

**Test.** `founding::a_restore_on_one_server_…` in `crates/cli`.

**Cost.** If the second server takes over 10 s to join, the command must be given again.
