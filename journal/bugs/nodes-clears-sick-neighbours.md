# `nodes` let sick neighbours excuse each other

**Found by** a tester of real programs and their answers (a model) that had not written the code.

**Showed as** no exclusion for three slow hosts in a row, in jobs that each began one host later. 0.5.0 excluded them.

**Cause.** Each one's ranks had been slow on another of them, and so [counted as a load](nodes-excludes-sound-hosts.md).

**Fix.** A host that is always slow, also with ranks that others kept up with, tells nothing about loads. Leaving its jobs out may prove the next host.

**Test.** `sick_hosts::sick_neighbours_do_not_excuse_each_other_as_the_job_moves_over_them`.

**Cost.** Some passes over the hosts that were slow in all their jobs. It was not measured.
