# A cluster that had shrunk built imports as background work

**Found by** a tester (a model) that had not written the code.

**How it showed.** After 24 servers were drained to four, three of four uploads took over 20 s beside what-ifs, for 0.8.

**Cause.** From a cluster's first copysets on, a trace's id says whether a running job made it. With no copysets, ids counted up by one again, and were still read so.

**Fix.** Once ids say it, every later one does.

**Rejected.** Reading an id by its era would also mend traces that 0.7.0 has opened. But the queue's classes are cached outside the snapshot, so servers could disagree as the rules changed.

**Test.** `copysets::an_import_into_a_cluster_that_has_shrunk_is_no_running_job` in `crates/control`.
