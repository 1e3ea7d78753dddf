# A copy of a copy without a topology took one

**Found by** a tester (a model) that had not written the code. `b` is a copy of `a`, which then gets its first topology. `b` stays without, but `restep b --name c` silently gives `c` that of `a`, and another for `c` is refused. In 0.7.0 all copies took it over alike.

**Cause.** `topology_of` in `control/src/catalogue/topologies.rs` falls back on the trace that holds the chunks. `restep` in `server/src/http/traces.rs` passes no topology, so that `b` has none is not copied.

**Fix.** The change that makes the copy notes that it has none, if its source has none and it would otherwise find one. It costs one id in the catalogue.

**Test.** `topologies::a_copy_of_a_copy_…` in `crates/control`.
