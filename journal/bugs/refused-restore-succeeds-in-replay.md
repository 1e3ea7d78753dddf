# A restore that 0.5.0 had refused took effect at the upgrade

**Found by** a tester of the operator's tools (a model) that had not written the code.

**How it showed.** Servers of 0.5.0 refused a backup of this release. Once they were upgraded, it "was already restored".

**Cause.** The refused change stays in the log, and this release could read it. So servers of the two releases had different catalogues under one version.

**Fix.** Under the rules of 0.5.0, a later backup is refused by this release too.

**Test.** `restore::a_backup_of_this_release_is_refused_…` in `crates/control`.

**Cost.** Such a restore needs every server upgraded, and is then run again.
