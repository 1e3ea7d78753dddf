# Ordinary files were refused

**Found by** a tester (a model) that had not written the code.

## Topologies

**How it showed.** Nine forms that Slurm reads were refused, such as a list that goes on in the next line, blanks around `=`, CR LF after a backslash, a leaf with no nodes, and Latin-1 in a comment.

**Cause.** The reader split each line at blanks, and knew one form of continuation.

**Fix.** `trace/src/topology/conf.rs` follows Slurm's rules. It also goes on reading a key that follows a backslash with no blank, as 0.7.0 did. `Include` is still refused, since a server cannot read the client's files.

**Tests.** `topology::tests::each_form_that_slurm_reads_gives_the_same_tree`. Two older cases, a list that is empty or ends in a comma, are no longer expected to be refused.

## Parquet

Those cases have [a page of their own](parquet-is-misread.md).
