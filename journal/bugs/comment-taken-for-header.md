# A comment that named columns was refused as a header

**Found by** a tester of the fixes to tables (a model) that had not written the code.

**Showed as** "this header has other columns" for `# sorted by rank, start_ns, end_ns`. It came with the check of joined files' headers, and was in no release.

**Cause.** Two required names between separators made a header, also after a `#`.

**Fix.** A line with a `#` is a header only if it has at least four names, and either `rank` and `op` among them or about as many as the table has columns.

**Test.** `table::a_comment_may_name_columns`.

**Cost.** None.
