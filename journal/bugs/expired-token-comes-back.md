# An expired token came back

**Found by** a tester of clients' records (a model) that had not written the code.

**How it showed.** One of three voters had a clock a day behind. A token expired, another voter went down, and the token then deleted a trace.

**Cause.** What is old expires by the earlier of two clocks, so the cluster's time can go back when one of three voters leaves.

**Fix.** The leader notes each expired token in the catalogue, about a second after its end, and no clock undoes that. A cluster on one machine notes none, since its only clock may be the wrong one.

**Rejected.** A floor under the time would keep a cluster in the future for good, once all its clocks had been ahead.

**Test.** `clocks::an_expired_token_stays_so_…` in `crates/control`.

**Cost.** One commit for the tokens that end in a second, and 32 bytes of the catalogue for each. It was not timed.
