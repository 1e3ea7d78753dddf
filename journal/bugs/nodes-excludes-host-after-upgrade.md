# After an upgrade, `nodes` excluded a host on 0.5.0's evidence

**Found by** a tester (a model) that had not written the code. Its script was lost, so the case was rebuilt from its name, with entries as 0.5.0 stores them.

**Cause.** A job's entry of 0.5.0 was used until something else had its trace built again, or for good once its events had expired. It has that release's verdict, no domains and no program.
So it [merges namesakes](nodes-merges-and-splits-hosts.md), and newer jobs cannot show that its slow ranks are slow on any host.

**Fix.** `nodes` has such a job built and diagnosed again. If that cannot be done, its losses are listed, but the job neither excludes nor clears a host, and a note says so.

**Tests.** `nodes::jobs_that_an_earlier_release_judged_are_judged_again` in `crates/cli`, and `nodes::tests::what_release_0_5_found_is_listed_and_excludes_nobody` in `crates/diff`.

**Cost.** The first `nodes` after an upgrade waits for the rebuild of every job in its period, which was not timed. A sick host whose jobs have all expired needs two new ones to be excluded.
