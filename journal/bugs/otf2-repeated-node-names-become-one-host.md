# Racks that repeat their nodes' names became one host

**Found by** a tester of clients (a model) that had not written the code. `diagnose` and `nodes` advised excluding the machine's name, and saw one host for eight.

**Cause.** The importer calls such a host `machine.rack1.node2`, and both commands took all after the first dot for a domain.

**Fix.** They keep a whole name where the short one is not unique.
That also mends traces that are already stored. The test is `sick_hosts::a_name_is_cut_only_where_the_rest_is_a_domain`, and [the related bug](nodes-excludes-sound-hosts.md) has the cost.
