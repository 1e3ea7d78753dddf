# Long exports broke (partly open)

**Found by** a tester of the cluster (a model) that had not written the code.

**Fixed: a cut when the trace was deleted meanwhile.** An export pinned its trace and its chunks' owner, but not the snapshot under which a restepped trace's manifests lie.
It now pins all that `stored_under` lists, which costs one more pin. The test is `snapshots::an_export_of_a_restepped_snapshot_goes_on_when_its_trace_is_deleted`.

**Open: 503 after 20 s over HTTP/1.0.** The command, Python and the pages all send an end mark now, and get the file at once. Another client needs the length first, since HTTP/1.0 has no other way to show a cut.
So its first byte cannot come before the count ends. [A reset of the socket](cut-export-looks-whole.md) does not pass through relays, and [waiting in silence](long-export-behind-nginx.md) ends in a proxy's 504. A retry joins the count.

**Tried.** `Content-Encoding: gzip` has an end of its own, and needs no length. But curl 7.88 saved half of such a reply from a mock server, and exited with 0.
A direct client could wait in silence, but its request is the same as that of a proxy which cannot.

**Expected failure.** `tests/known_issues/cluster/long-exports-break.py`.
