# `cluster status` did not show lost graphs, results or summaries

**Found by** a tester of the core (a model) that had not written the code, by reading.

**How it shows.** All three copies of a run's results are gone. Its questions and every backup fail with "damaged or lost on every server", and the status is healthy.

**Cause.** Holders compare their copies with each other, and only chunks are also held against the catalogue.

**Fix.** An audit follows the catalogue to every blob, as a backup does (`server/src/backup/audit.rs`). It is made only after a server has left, found damage or given packs up, or three have restarted. The catalogue keeps its outcome.
A status with no other problem waits 4 s for one that is due, and then says that the check is not done. It looks again at what it names, in case a disk is back.

**Rejected.** Sums of each owner's blobs in the catalogue: failed attempts leave blobs that nothing refers to, and earlier releases kept none.
The first attempt ignored restarts, and missed packs that went while their servers were stopped, since runs are not on the roll. Putting them there would cost each run an fsync.

**Limits.** As for chunks, damage that nobody reads waits for the scrub. There is no audit while a server runs 0.5.0.

**Test.** `absent_data::the_status_names_results_…` in `crates/cli`.

**Cost.** With three servers and 1,000 small runs, the first status after a restart of all took 129 to 286 ms, and later ones 5 to 7 (three tries, a test build, a busy machine).
Each status asks every server for one more number. After any of those, a cluster is healthy only once every manifest has been read, and a status that names a loss takes over 2 s.
