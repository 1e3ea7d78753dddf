# Five ways in which a saved table was misread in silence

**Found by** a tester of the clients (a model) that had not written the code.

| Showed as | Cause | Fix |
|---|---|---|
| `NA` in a sparse all-to-all's own cells added a dense one | One test asked for empty cells, where all others ask for missing ones | It asks for missing ones. A row of nothing but `NA` is blank |
| A second header with `tag` and `bytes` swapped was skipped | Only its `rank` cell was read | A header must equal the first, or is refused. So is a row above the header, which passed for a title |
| Rows commented out behind a data frame's index were imported | A row was parsed before it was tested for `#` | A line that starts with `#` is a comment. If the first column is free text, and the rest is a row, it could be either, and is refused |
| A 19-digit `comm` came back from pandas as `3.9828983307820677e+18`, and matched nothing | Lost digits were looked for only in a spreadsheet's form | An id of over 15 digits that is written as a float is refused |
| With CR, every fault was on line 1. With CRLF, 200 title lines were 100 | Three places each counted lines in their own way | One function cuts lines |

Reading joined files each by its own header was not tried: blocks are parsed side by side, so none knows the header in force.
An id that a spreadsheet has rounded and written out in plain digits cannot be told from a real one. Its messages are
counted as unmatched.

**Tests.** In `table`: `words_for_an_empty_number_add_no_part`, `rows_are_never_read_by_another_files_header`,
`a_commented_row_is_never_imported`, `an_id_that_passed_through_a_float_is_refused` and
`line_endings_change_neither_the_header_nor_a_line_number`.

**Cost.** A table whose large ids were all rounded alike used to import, and is now refused.
