# A voter never asked at its own old address

**Found by** a tester of the operator's tools (a model) that had not written the code.

**How it showed.** Three servers restarted at new addresses, and the one old address still in use had gone to another of
them. All answered 503 without end.

**Cause.** A server left its own entry out of those that it asked, whatever the address.

**Fix.** It asks there too, if it has moved.

**Test.** `histories::a_voter_asks_at_its_own_old_address` in `crates/control`.

**Cost.** None.
