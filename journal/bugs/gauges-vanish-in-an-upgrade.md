# Jobs' gauges vanish while servers run two releases

**Found by** a tester (a model) that had not written the code.

**How it shows.** With one of three servers upgraded from 0.7.0, its `/metrics` lacks every job that an old server follows, with no error. The alerts on stuck and silent jobs then cannot fire.

**Cause.** A server that stands by for another release follows no job, and left the gauges out. 0.7.0 does the same.
It was first taken for a regression, since the reply to `watch.gauges` had changed. But that message never crosses releases.

**Fix.** Such a server reads `/metrics` from one that is at work, with the caller's token, and adds the jobs' lines to its own. A server of 0.7.0 that stands by still has none.

**Cost.** One more call for each scrape during an upgrade. **Test.** `releases::a_server_that_stands_by_has_the_gauges_of_running_jobs`.
