# Two ditto marks swallowed a row

**Found by** a tester of the fixes to tables (a model) that had not written the code.

**Showed as** 35 of 36 rows, with no warning, where a row with a lone quote in a note also had a quoted comma before its times.

**Cause.** A quoted cell of several lines is refused if two of its lines look like rows. That test split a line at every separator, also within
quotes, so the times were looked for in the wrong cells.

**Fix.** A line also looks like a row if it does when split around well-formed quoted cells, with any other quote taken as text.

**Test.** `table::ditto_marks_swallow_no_row_that_has_a_separator_in_quotes`.

**Cost.** None for rows of one line, which never come to this test.
