# Lost tiles were asked only of servers that had no room to make them

**Found by** a tester of the core (a model) that had not written the code.

**How it showed.** On twelve servers of which two had the memory for a window, a run after a restore without caches stayed "simulating" for good.

**Cause.** Only the first five of a fixed line were asked, whatever their memory.

**Fix.** Those that have the room come first in the line.

**Test.** `lost_tiles_are_made_again_by_the_one_server_of_many_that_has_the_memory` in `crates/server`.

**Cost.** The server that asks reads the build's recipe once.
