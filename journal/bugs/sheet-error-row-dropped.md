# A row that began with #WERT! was dropped as a comment

**Found by** a tester of the fix of [misread tables](table-misread.md) (a model) that had not written it.

**Showed as** 35 of 36 rows, with no warning. 0.3.0 had refused the row, so that fix had caused this.

**Cause.** It told a spreadsheet's errors from comments by a list of the seven English ones.

**Fix.** They are told by their form: `#` and then no space, small letter or number. Such a row is read, or refused with
its line.

**Test.** `lines::tests::a_row_that_starts_with_a_spreadsheets_error_is_no_comment_in_any_language`.

**Cost.** A commented row whose first cell is in capitals is refused.
