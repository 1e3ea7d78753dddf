# Two edges of the check of a loopback port

**Found by** a tester of [that fix](token-goes-to-dead-port.md) (a model) that had not written it.

**Showed as** the token reaching another user's listener through `http://0.0.0.0:PORT`, and as a valid token that was
not sent to another user's server from inside a user namespace.

**Cause.** The unspecified address reaches loopback, and was not checked. In a user namespace, the kernel shows every
unmapped user as 65534.

**Fix.** The unspecified address is checked as loopback. The second stays, as a cost of the check: there the server's user
and a stranger look the same, so the token is kept. TLS works there, and so does one's own server.

**Test.** `listener::tests::the_unspecified_address_is_loopback`.
