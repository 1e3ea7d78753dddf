# An equal start-up was called a stall

**Found by** a model that acted as a user, with a real MPI program.

**Showed as** "all ranks computed up to 1.0 s longer than their peers", with that gain, if half of them send first after the same set-up and half receive.

**Cause.** Compute is named after the next call. Each half had its second in a region in which the other had microseconds, and regions are compared one by one.

**Fixed.** A rank's delays in start-up, or in shut-down, count only as far as all its compute there passes its peers' median (`sim/src/loss/outside.rs`). They stay as they are if the two differ by no more than start-up may scatter.
Folding all regions into one would lose the place of a real stall. Taking off the median peer's delays would miss a ring in which only one rank sends first. Neither was built.

**Tests.** `start_up::` in `crates/blame`: the equal set-up has no finding, and a longer one among them is named alone and priced. Both fail without the change.

**Cost.** Peers that take turns at equally long, different work before the loop have no finding either.
