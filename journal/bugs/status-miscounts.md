# `cluster status` miscounted the servers that are up

**Found by** a tester (a model) that had not written the code. With two of four servers paused, one of two calls at once to the others said "0 of 4" up, in 8 of 8 tries. A cluster with no trace did not show it. With 269 of 300 up, it said that 3 could not be reached. Just after a restart, it said that the cluster keeps one copy of its data.

**Cause.** The first is likely in `store/src/health.rs`: a live server's survey waits for the paused ones, and then counts as silent itself. The second line counts only servers that the leader has marked down, while the headline leaves out the silent ones too (`server/src/http/cluster.rs`). The third was not traced.

A survey that is asked for while another runs waits for that one, so beside a paused peer it takes 3 s, and the count waits for 2.5. The third came from counting copies by the machines that are up.

**Fix.** A server that is late with its count is pinged, and is silent only if that fails too. Otherwise a line of its own says that it was late. The headline and the problems come from one list. A cluster with two machines listed never says that it keeps one copy.

**Cost.** While a server is silent, the status takes 0.5 s longer.

**Test.** `waits::servers_that_wait_for_paused_ones_…` in `crates/cli`.
