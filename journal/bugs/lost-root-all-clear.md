# Status was healthy beside a trace whose root was lost

**Found by** a tester of the catalogue (a model) that had not written the code. 0.3.0 does the same.

**How it showed.** Three of seven servers were forgotten, and the traces that status named were deleted. Status was then healthy, but 4 to 10 of 200 sealed traces gave 500, with their chunks still on disk.

**Cause.** Only chunks were counted against a seal. Its root is a blob with holders of its own. A manifest lies with its chunks, but can be damaged alone.

**Fix.** In each count, a root's first holder looks it up in its index, and a group's first holder the manifest. Chunks behind a missing one count as lost, under the same rule of two even counts.
Reading each root instead would have made status wait for slow servers.

**Test.** `collect::status_counts_the_chunks_behind_a_lost_manifest_or_root` in `crates/server`. In two reruns of the first case, status named 26 traces, all unreadable, and the other 374 could be read.

**Cost.** Each server goes through the catalogue's seals in each count, and its reply has a new field. With 200 traces on seven servers, single calls took 19 and 25 ms, against 21 ms before.

**Left.** Damage counts only once a read or the scrub has found it. A group with manifests of two attempts to seal passes while either is readable. Blobs that a build saves are not checked.
