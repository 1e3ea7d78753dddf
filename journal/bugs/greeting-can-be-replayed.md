# A listener on a dead server's port could keep the peers' key

**Found by** a tester of the operator's tools (a model) that had not written the code.

**Showed as** another user being accepted as a peer of `cluster up`, with the greeting that live servers had sent to its port.

**Cause.** Without TLS the greeting is a fixed hash of the secret, and went to whatever listened at a member's address.

**Fix.** The same as for [clients](token-goes-to-dead-port.md): a server greets in the clear only a port of its own user
or of root. A challenge would not have been enough, since a listener can relay it and then take the connection over.

**Test.** `strangers::a_token_goes_through_no_other_users_listener_even_if_that_relays` also dials as a peer.

**Cost.** Servers without TLS must all run as one user.
