# Runs never waited for runs, and passed builds for ever (partly open)

**Found by** the project's own records, and a tester (a model) that had not written the code gave it a script.

**How it showed.** Runs that met on one server took 1,037 MiB of 930, and a build of 1 s was still waiting after 60 s.

**Cause.** A run's members wait for each other, so tasks were exempt from waiting for runs, and from the line.

**Fix.** Tasks wait in the one line. One that has other members gives up after 2 s, which breaks any circle, and in the end goes to one
server.

**Left.** Lost tiles are still made again beyond the room if no server has it free, since the tasks that hold it wait for them. That case
peaked at 535 MiB of 540, in one try. The peak of one build on six servers, seen once, was not looked into.

**Test.** `work_waits_in_order_until_it_fits` and `no_work_waits_for_a_run_that_waits_for_it` in `crates/server`. They replace a test that
demanded that runs never wait.

**Cost.** Where memory is short, runs take turns and may use fewer servers. Those runs now peak at 598 MiB, and the build ends in 9 s, on a
busy machine.

**Expected failure.** `tests/known_issues/cluster/ledger-overdraws.py`. With four threads it peaked at 550 MiB of 540, and at 344
with the tiles kept.
