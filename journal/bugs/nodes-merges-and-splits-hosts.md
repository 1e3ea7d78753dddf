# `nodes` merged two hosts, and split one

**Found by** a tester of clients (a model) that had not written the code. cn05.alpha and cn05.beta were excluded on one job each, and NID0005 and nid0005 were not on two.

**Cause.** A job's entry dropped the domain, and names were compared byte for byte.

**Fix.** The entry keeps the domain, which counts where two differ, and case does not count.
An entry of 0.5.0 whose events have expired has no domain, so it stays under the short name.
The test is `sick_hosts::hosts_are_told_apart_by_domains_and_not_by_case_or_numbers`, and [the related bug](nodes-excludes-sound-hosts.md) has the cost.
