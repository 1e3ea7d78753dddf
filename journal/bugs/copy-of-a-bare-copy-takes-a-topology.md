# A copy of a copy without a topology takes one (open)

**Found by** a tester (a model) that had not written the code. `b` is a copy of `a`, which then gets its first topology. `b` stays without, but `restep b --name c` silently gives `c` that of `a`, and another for `c` is refused. In 0.7.0 all copies took it over alike.

**Cause.** `topology_of` in `control/src/catalogue/topologies.rs` falls back on the trace that holds the chunks. `restep` in `server/src/http/traces.rs` passes no topology, so that `b` has none is not copied.

**No fix has been tried,** and there is no test yet.
