# An earlier import could not be given again through a pipe

**Found by** a tester of the store (a model) that had not written the code. It came with the fix of [import-again-after-upgrade](import-again-after-upgrade.md).

**How it showed.** A table that 0.1.0 had imported was called empty when it came again from `/dev/stdin`. From a named pipe the import never ended.

**Cause.** Where the fingerprint is missing or has changed, the input is read three times, and the first reading used up the pipe.

**Fix.** If an earlier release made the trace, a pipe is first copied to a temporary file. Errors still name the pipe.

**Test.** `upgrade::an_earlier_import_can_be_given_again_through_a_pipe` in `crates/cli`.

**Cost.** Such an import needs room for the table in `TMPDIR`, and leaves the copy there if it is killed. Other imports from a pipe make one more call.
