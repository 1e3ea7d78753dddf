# Python waited for ever on a dead connection

**Found by** a tester of the clients and connectors (a model) that had not written the code.

**Showed as** no answer after 370 s, while the server answered others.

**Cause.** A call had no timeout, and only its server's health was probed.

**Fix.** A socket that is silent for 300 s is given up and the call repeated, as in the Rust client.

**Test.** `test_a_call_whose_connection_alone_is_silent_is_repeated`.

**Cost.** An answer that takes over 300 s is asked for again, and then has an hour.
