# The one server that could lead a build never got it

**Found by** a tester of the core (a model) that had not written the code.

**How it showed.** An import of 140,000 ranks waited without end for "a server that has enough memory", after the only such server of three had
restarted.

**Cause.** Any server could be chosen to lead a build, except the one that came up last.

**Fix.** A build's leader has twice the memory that its ranks take, or else the most of all. Runs had that rule already.

**Test.** `a_build_is_led_by_a_server_with_the_memory_for_its_ranks_however_new_that_is` in `crates/control`.

**Cost.** None.
