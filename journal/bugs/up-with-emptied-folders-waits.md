# `cluster up` waited 90 s if most folders were empty

**Found by** a tester of the operator's tools (a model) that had not written the code.

**How it showed.** 90 s at 0%, and then a raw line of a log. The same tester suspected the opposite case: if the rest had also been moved, `up` recovered from it unasked, though it might lack confirmed changes.

**Cause.** `found_if_needed` in `cli/src/local` dropped what the servers said that they waited for, and never counted the empty folders.

**Fix.** A server says if half of its voters have lost their folders. In both cases `up` then fails with the whole `cluster recover` command, and leaves the servers running for it.
Any other wait that ends in failure gives the server's own cause and cure.

**Test.** `local_cluster::up_names_the_command_…` in `crates/cli`.

**Cost.** The refusal comes after 10 s, in which the servers may still find later voters.
