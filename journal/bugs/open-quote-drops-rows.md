# An open quote swallowed the rest of a table

**Found by** a tester of the clients (a model) that had not written the code.

**Showed as** 48 of 96 events imported with status 0, when a note or a comment opened a quote and never closed it.

**Cause.** The CSV reader takes everything up to the next quote, or the block's end, as one cell. Nothing looked at a
cell that import ignores.

**Fix.** `table/lines.rs` decides what each line is. A comment ends with its line, whatever its quotes. A record of
several lines is refused if its quotes do not pair up, or if two of its lines look like rows. The second test is needed
because two stray quotes, such as ditto marks, make well-formed CSV. Notes and names with real line breaks still import.

Refusing every line break in a cell was rejected: spreadsheets write them, and so does our own export.

**Test.** `table::an_open_quote_swallows_no_row`, with all three line endings.

**Cost.** One more scan of each row's bytes.
