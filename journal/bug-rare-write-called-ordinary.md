# A server's stall was called ordinary work (partly fixed)

**Found by** the judge, on seeds 130000000..130004999. In 130000454, 130001425 and 130002763, the servers write only twice, and stall in one of those writes.

**Cause.** Two pieces have no usual length, so the table has no entry, and the work was a bottleneck. A large write has the same rows.

**Fix.** `diagnose` and `why` call it "work or a stall, which runs too seldom to tell". The ranks and the gain are as before.

**Open.** Servers that are slow from their second write of five on are still said to do ordinary work (130001567, 130002430 and 130002635), with the right ranks and gain.
One quick piece is no level, and the table does not keep it for a second reading. Saying "or a stall" of any work with under eight pieces was rejected, since it would doubt five equal writes too.

**Tests.** `judged::work_that_runs_twice_is_not_called_ordinary`. The expected failure is `judged::servers_slow_from_second_write`.

**Cost.** Not measured.
