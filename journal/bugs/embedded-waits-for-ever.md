# Commands on a home waited for ever

**Found by** a tester of recovery (a model) that had not written the code, and the project's own records.

**How it showed.** With no word, on a home whose folder had joined a cluster, and behind a serving command that was
suspended.

**Cause.** The embedded server waited for voters that it can never have, and clients retry a silent server.

**Fix.** It refuses a folder that names other voters. A command fails, and names the process, once that has been suspended
for 10 s. Taking the home from it would not be safe, since it holds the lock and may be in the middle of a write.

**Test.** `restores::a_home_whose_folder_has_joined_...` and `embedded::a_command_names_the_suspended_one_...` in
`crates/cli`.

**Cost.** A command no longer outlasts a long suspension of another.
