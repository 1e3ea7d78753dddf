# `nodes` cleared a host that had turned sick

**Found by** a tester (a model) that had not written the code. The bug came in after 0.5.0, and was never released.
A host was sound in six jobs, and turned slow midway in five of another size. It was not excluded.

**Cause.** `verdict.rs` took its earlier clean jobs as proof that the later ranks had more work.

**Fix.** A job's entry keeps the step in which a host turned slow, if it kept up for eight steps before. Such ranks count as a load only if other hosts show that. A host that is slow from the first step, with ranks that no other host has had, still cannot be told from a load.

The test is `sick_hosts::earlier_sound_jobs_do_not_clear_a_host_that_turns_slow` in `crates/cli`.

**Cost.** Not measured. An entry has a few bytes more for each host that hurt the job. A load that sets in midway and always lies on one host excludes that host.
