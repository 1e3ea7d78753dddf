# A drain and a dead machine waited for each other

**Found by** a tester of the core (a model) that had not written the code.

**How it showed.** Of four machines one was dead and its data safe elsewhere. A drain of a second had not ended after 11 minutes, and the dead one was still listed.

**Cause.** A drain wants three holders while three other machines are listed, and a dead server left the list only with three undrained machines up.

**Fix.** A draining machine counts for that, so the dead one leaves after its 10 minutes, and the drain then ends. `forget` ends it sooner.

**Test.** `outages::a_drain_beside_a_lost_machine_ends_without_an_operator` in `crates/control`.

**Cost.** None. Two copies remain, as after any drain down to two machines.
