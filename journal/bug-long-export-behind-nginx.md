# A long export could not be fetched through nginx's defaults (partly open)

**Found by** a tester of [the fix of cut exports](bug-cut-export-looks-whole.md) (a model) that had not written it.

**How it showed.** 504 for an export that takes over 60 s to make, such as 160 million events on one thread.

**Cause.** Over HTTP/1.0 the server first counts the export, and is silent meanwhile.

**Fix.** A caller may send a random mark in `Ripplecast-End`. The export then starts at once and ends with that mark, so a cut shows without a length.
The command line and the Rust client do so.

**Left.** Other clients, such as curl and browsers, still wait for the count. Over HTTP/1.0 only a length can tell them of a cut, and it must come first. A cut file that
looks whole is worse than an error. Not tried: going on with the count after the proxy has left, so that a retry finds the length.

**Test.** `a_download_of_no_stated_length_is_whole_only_if_it_ends_with_the_mark` in `crates/api`, and
`over_http_1_0_an_export_states_its_length_or_ends_with_the_callers_mark` in `crates/cli`.

**Cost.** One more header in each call.

**Expected failure.** `tests/known_issues/cluster/long-export-behind-nginx.py`. It measures the silence before the first byte,
with no proxy.
