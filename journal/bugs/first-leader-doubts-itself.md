# A new cluster was slow to see its first death (closed)

**Found by** `outages::three_hundred_servers_...` in `crates/control`, which began to fail after other changes. It was not tried on real processes.

**How it showed.** A machine that was destroyed 3 s after the founding was marked down after 14 s, in place of 2.

**Cause.** A server takes its peers' addresses from the catalogue once it has joined, but a first leader probes before that. Thirteen probes failed for want of an address, counted as silent machines, and made the leader distrust itself for 30 s.

**Fix.** A probe uses the catalogue's address if no other is known.

**Test.** `founding::a_first_leader_...` in `crates/control`. The test that found it is unchanged.

**Cost.** Not measured.
