# A long export could not be fetched through nginx's defaults

**Found by** a tester of [the fix of cut exports](cut-export-looks-whole.md) (a model) that had not written it.

**How it showed.** 504 for an export that takes over 60 s to make, such as 160 million events on one thread.

**Cause.** Over HTTP/1.0 the server first counts the export, and is silent meanwhile.

**Fix.** A caller may send a random mark in `Ripplecast-End`. The export then starts at once and ends with that mark, so a cut shows without a length.
The command line and the Rust client do so.

For other clients, the count now outlives a caller that has left, and the next try joins it or finds its length. With no caller it goes on for ten times as long
as it has run, 10 minutes at most, and stops as soon as another export or job waits for its place or memory. Behind a real nginx with a limit of 2 s, on a busy machine,
curl got an export of 1.2 GB at its fourth try, with 5 s between tries. Without the change all four got 504, and each began anew.

**Left.** The first try still gets 504. Over HTTP/1.0 only a length can tell curl or a browser of a cut, and it must come first. A cut file that
looks whole is worse than an error. Rejected: a redirect while the count goes on, since `curl -f` without `-L` would save an empty file and succeed;
and chunks, which a true HTTP/1.0 client would save as part of the file.

**Test.** `a_download_of_no_stated_length_is_whole_only_if_it_ends_with_the_mark` in `crates/api`, and
`over_http_1_0_an_export_states_its_length_or_ends_with_the_callers_mark` in `crates/cli`. `query::lengths::tests` in `crates/server`.

**Cost.** One more header in each call, and a count's work for that time after its caller has left.

**Outcome.** The server now ends its own silence after 20 s, with a 503 that has the cause, the cure, `Retry-After` and `Refresh`. So a browser should get the file with no help, as `curl --retry` does, and plain `curl` is told what to do.
That is a refusal and no fix: the export is still made twice. `ripplecast-seeded proxy` is the test, with no real nginx or browser. An export whose first bytes alone take a minute would still get 504, under HTTP/1.1 too.
