# An import could not be given again after an upgrade

**Found by** the project's own records, and shown by a tester of the operator's tools (a model) that had not written the code.

**It showed** as a conflict, or as "another trace", with the advice to delete a sound trace.

**Causes.** Irregular chunks have been encoded otherwise since 0.3.0, and 0.1.0 kept no fingerprint in the header.

**Fix.** If an earlier release made the trace, the client reads each stored chunk, and sends those bytes where they decode to the same contents (`commands/reimport.rs`).
It asks by a hash of those contents, so a token that may only upload is enough, and learns nothing that it did not have. Where the fingerprint is missing or has changed, the whole input
is compared before anything is sent. A difference is refused with the advice to pick another name.

Trying again in the old layout after a conflict was rejected: by then the first try has stored new chunks for the ranks that were missing.

**Tests.** `upgrade::an_import_of_an_earlier_release_…`, `upgrade::an_earlier_import_is_compared_whole_…` and `upgrade::an_upload_token_finishes_…`, in `crates/cli`.

**Cost.** One more call for each import, and one for each chunk of such a trace. With a missing or changed fingerprint, each part reads the whole input first. An unfinished trace whose
fingerprint has changed must be finished without `--part`, since its other parts would not compare their input.

**Since 0.5.0** this code and its tests are gone, since they served only imports of 0.1 and 0.2 that are given again. Such an import is refused, and the changelog has the step.
