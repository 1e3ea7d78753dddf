# Parquet files were misread or refused

These are the Parquet bugs of files-are-silently-misread and ordinary-files-are-refused. **Found by** testers (models) that had not written the code. **All are fixed.**

| Seen | Cause |
|---|---|
| Durations in microseconds gave a run 1,000 times too short | Their unit is only in the file's Arrow schema, which was not read |
| Any decimal of pyarrow's, or timestamp of Spark's, had the file refused, even in a column that is no part of the table | Two physical types were unknown, and all columns were read |
| `-1 0 1` in `request` was refused as `'-1` | Cells went through CSV, with a spreadsheet's guard |
| One flipped bit made `import` panic | The library panics on some damaged pages |
| 16 of 200 flipped bits in an export gave another trace | Its pages had no checksums |
| Times as `float32`, or since 1970 as `float64`, lost digits without a word, in CSV too | Only ids were checked for that |

**Fix.** The library's Arrow reader gives typed columns, and only the table's own are read. Their cells go straight to the parser of rows that CSV has, with no text in between, so both keep one set of checks. A panic of the library becomes a refusal. A float too large to be exact is refused.

The library checks pages' checksums but cannot write them, so the export puts that field into each header that the library has made. pyarrow verifies them in the tests.

**Left.** A CSV file does not say that a number below 2^53 was once a `float32`. An export's footer has no checksum, since Parquet defines none.

**Cost.** Nine more crates to build. An export grows by up to 6 bytes a page.

**Tests.** `export::parquet_of_other_writers_keeps_its_units_or_is_refused`, `export::no_flipped_bit_in_the_pages_of_an_export_gives_another_trace` and `table::a_time_that_a_float_has_rounded_is_refused` in `crates/formats`.
