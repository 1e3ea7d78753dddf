# Another user's folder stayed open

**Found by** a tester of the operator's tools (a model) that had not written the code.

**How it showed.** `store/` had been made by another user. The server could not close it, went on, and a third user read
chunks.

**Cause.** The failure to change its mode was dropped.

**Fix.** A folder that cannot be closed, is another user's and is open to others is refused.

**Test.** `accidents::a_server_refuses_a_store_that_another_user_keeps_open` in `crates/cli`. It needs root to set up, and
says that it skipped otherwise.

**Cost.** Two users can no longer take turns on one data folder.
