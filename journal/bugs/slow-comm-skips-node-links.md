# Slow-downs did not scale what one node's links add

**Found by** a tester of the clients (a model) that had not written the code.

**It showed** with `--network node=2,latency=+20ms`. `--slow-comm by=100%` gave 6.3 s for 10.2, and `by=-100%` 6.3 for 2.4.

**Cause.** The kernel adds that time as it runs, since only then is an edge's origin known, and did so after scaling.

**Fix.** It is scaled by the same factor as its edge. A `--mend` is applied before the kernel runs, so a share off transfers beside `node=` is refused, with `--slow-comm` as the cure.

**Test.** `node_links::slow_downs_scale_what_a_nodes_links_add`, in `crates/sim`.

**Cost.** Two more products for each edge, in runs that have both changes. It was not timed.
