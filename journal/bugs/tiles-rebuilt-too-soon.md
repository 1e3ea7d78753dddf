# Tiles were copied or rebuilt although their holders had only just gone

**Found by** the project's own test `build::tiles_whose_holders_soon_return_are_not_rebuilt`, which failed now and then on a busy
machine (1 of 40 here; none of 160 since the fix).

**How it showed.** A server that holds no copy had the tiles, a second or two after their holders had stopped.

**Cause.** Nothing had been rebuilt: a trace of the failing run shows a stand-in fetching the tiles as the holders returned. A
stand-in gives a holder 20 s, but only one that its last look at the catalogue showed as up. A holder that joined or returned,
and went down again, between two looks counted as lost at once. A look lasts as long as its copying does.

**Fix.** Every server that is down, and is new or has changed since the last look, gets its 20 s.

**Not the cause.** `ask_or` takes a holder's error for "it has none", but no holder replies to a read of tiles with an error.

**Test.** `replenish::tests::a_server_that_came_and_went_...` in `crates/server`, which fails under the old rule. The flaky test is
unchanged.

**Cost.** None.
