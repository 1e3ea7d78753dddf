# An import could not be given again after an upgrade (partly open)

**Found by** the project's own records, and shown by a tester of the operator's tools (a model) that had not written the code.

**It showed** as a conflict, or as "another trace", with the advice to delete a sound trace.

**Causes.** Irregular chunks have been encoded otherwise since 0.3.0, and 0.1.0 kept no fingerprint in the header.

**Fix.** If an earlier release made the trace, the client reads each stored chunk, and sends those bytes where they decode to the same contents (`commands/reimport.rs`). A whole import also takes over a header
with no fingerprint, since all chunks are compared. A difference is refused with the advice to pick another name.

Trying again in the old layout after a conflict was rejected: by then the first try has stored new chunks for the ranks that were missing.

**Test.** `upgrade::an_import_of_an_earlier_release_can_be_given_again_or_finished`, in `crates/cli`.

**Cost.** One more call for each import, and one for each chunk of such a trace. It needs a token that may read, and `--part` does not join an import of 0.1.0.

**Expected failure.** `tests/known_issues/cluster/import-again-after-upgrade.part.py`,
`tests/known_issues/cluster/import-again-after-upgrade.token.py`. A table whose fingerprint has changed since 0.2.0 is refused
too, and has none.
