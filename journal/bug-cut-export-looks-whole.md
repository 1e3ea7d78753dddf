# Over HTTP/1.0 a cut export ended like a whole one

**Found by** a tester of the clients (a model) that had not written the code.

**Showed as** 200 and an orderly end after 7 of 80 MB, as behind nginx with its defaults.

**Cause.** HTTP/1.0 has no chunks, so a body without a length ends where the connection does.

**Fix.** For HTTP/1.0 the export is made twice: once to count it, and once to send it with its length. Resetting the
socket was rejected. A killed server closes in good order, and a relay can turn a reset into a close. Refusing HTTP/1.0
would have broken the documented proxies.

**Test.** `export_files::over_http_1_0_an_export_states_its_length`.

**Cost.** Over HTTP/1.0 an export is made twice, and its first byte comes after the first time. A proxy may time out on
a very large one.
