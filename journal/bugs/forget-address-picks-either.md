# `forget ADDRESS` gave up either of two servers that had had it

**Found by** a tester of the operator's tools (a model) that had not written the code.

**How it showed.** It took the older one, which held data and would have returned, and the dead one stayed.

**Cause.** The lower id broke the tie.

**Fix.** Such an address is refused, with the ids and machines.

**Test.** `an_address_that_two_lost_servers_have_had_names_neither` in `crates/server`.

**Cost.** None.
