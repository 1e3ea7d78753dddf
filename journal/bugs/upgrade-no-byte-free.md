# A home of 0.1.0 on a full disk did not start

**Found by** a tester of the operator's tools (a model) that had not written the code.

**How it showed.** Every command failed with "the catalogue cannot be written", beside megabytes of tiles that no later release can read.

**Cause.** 0.1.0 kept no reserve, and old tiles were dropped only once the server was ready.

**Fix.** A server that starts on a full disk first removes the cache files of earlier formats.

**Test.** `cache::a_start_on_a_full_disk_drops_only_what_an_earlier_release_cached` in `crates/store`.
