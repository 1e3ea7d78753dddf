# Communicators had negative ids in Parquet

**Found by** the project's own records.

**Showed as** a negative `comm` for ids of 2^63 or more, which a recording's hashes often are. CSV had the true id.

**Cause.** The column was signed. So was the annotation in Perfetto.

**Fix.** The column is unsigned, and so is an annotation that does not fit a signed one.

**Test.** `export::the_largest_communicator_ids_keep_their_sign`, read back by pandas and by Perfetto's own definitions.

**Cost.** The type of `comm` in Parquet is now `uint64`.

## An extension that names no format

`export -o x.html` wrote CSV without a word. It was first refused. That broke commands that follow 0.3.0's help, which says
"by the file's extension, or else csv", among them another tester's script with `t.json`. So it writes CSV, and says so.
The test is `export_files::an_extension_that_names_no_format_is_said_to_give_csv`.
