# A long export cannot be fetched through nginx's defaults (open)

**Found by** a tester of [the fix of cut exports](bug-cut-export-looks-whole.md) (a model) that had not written it.

**Shows as** 504 for an export that takes over 60 s to make, such as 160 million events on one thread.

**Cause.** Over HTTP/1.0 the server first counts the export, and is silent meanwhile. That fix stays, since a cut file that
looks whole is worse than an error. The command now names the cure, which is `proxy_http_version 1.1`.

**Not tried.** Going on with the count after the proxy has left, so that a retry finds the length.

**Expected failure.** `tests/known_issues/cluster/long-export-behind-nginx.py`. It measures the silence before the first byte,
with no proxy.
