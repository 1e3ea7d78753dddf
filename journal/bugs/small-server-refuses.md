# A small server refused for good what others had room for

**Found by** a tester of the runs (a model) that had not written the code.

**How it showed.** `--costs model`, `--remove-stall` and `export` ended with a final 429 on a server of 64 MiB, beside two of 2 GiB.

**Cause.** They were admitted only where they were asked.

**Fix.** A calibration and the search for a stall's origin go to a server that has the room. An export gets 503 with the address of one, so
the client goes on to its next server.

**Left.** An export is not forwarded, so a client that can reach only the small server gets none.

**Test.** `a_small_server_has_a_larger_one_do_what_it_has_no_room_for` in `crates/cli`.

**Cost.** Two more calls between servers.
