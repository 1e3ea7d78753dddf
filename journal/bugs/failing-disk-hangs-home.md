# A disk that failed writes made a home's commands wait for ever

**Found by** a developer (a model), while trying to make an as-recorded run fail.

**How it showed.** With `EIO` for each write to a pack, `generate` still showed "simulating" after 200 s, and had named no cause.

**Cause.** A failed write leads to another attempt, since another server may take it. A home has none, and told its commands only of a full disk.

**Fix.** It tells them of a failing one too. The job stays queued, and goes on once the disk works.

**Test.** `embedded::a_command_names_a_disk_that_fails_its_writes_…` in `crates/cli`.

**Cost.** None measured. The command fails after one attempt, which tries a write for 20 s.
