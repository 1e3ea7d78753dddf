# A cut export ended like a whole one

## Behind a proxy that sends no chunks

**Found by** a tester of the connectors (a model) that had not written the code.

**Showed as** 1 to 3% of an export, saved as whole by the command and by Python, behind nginx with `chunked_transfer_encoding off`.

**Cause.** The server repeated the caller's end mark only over HTTP/1.0, but it cannot know what a proxy does further on. Python and the pages sent no mark, and reports had none.

**Fix.** One layer ends every file with the mark (`server/src/http/ending.rs`), and the command, Python and the pages all check it. If a proxy drops the header, a file counts only with
the mark, a length or chunks. JSON needs no mark: a cut reply does not parse, and is now fetched again.

**Tests.** `export_files::over_http_1_1_files_end_with_the_callers_mark_too_...`, `strangers::a_file_whose_length_and_header_are_dropped_...`, and Python's `test_an_export_with_no_length_...`.

**Cost.** 32 bytes a file. A client of one's own that sends no mark, such as plain `curl`, still cannot see a cut behind such a proxy, since the cut and the whole reply end alike.

## Over HTTP/1.0

**Found by** a tester of the clients (a model) that had not written the code.

**Showed as** 200 and an orderly end after 7 of 80 MB, as behind nginx with its defaults.

**Cause.** HTTP/1.0 has no chunks, so a body without a length ends where the connection does.

**Fix.** For HTTP/1.0 the export is made twice: once to count it, and once to send it with its length. Resetting the
socket was rejected. A killed server closes in good order, and a relay can turn a reset into a close. Refusing HTTP/1.0
would have broken the documented proxies.

**Test.** `export_files::over_http_1_0_an_export_states_its_length_or_ends_with_the_callers_mark`.

**Cost.** Over HTTP/1.0 an export is made twice, and its first byte comes after the first time. A proxy may time out on
a very large one.
