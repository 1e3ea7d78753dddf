# The admin's token went to whoever took a dead server's port

**Found by** a tester of recovery (a model) that had not written the code.

**Showed as** the first token, which cannot be revoked, arriving at another listener in 12 of 12 commands.

**Cause.** The client sent its token in the clear to every listed loopback address, and any user can listen on one.

**Fix.** Before and after it connects, the client asks the kernel who listens there. Its own user and root are trusted,
which keeps tunnels and system proxies working. Any other user must be the one that a server names, under a keyed hash
that needs the token's hash. `localhost` is checked address by address, since another user can hold `::1` alone.

Two simpler designs fail. A challenge and response alone is passed by a listener that relays it. Trusting only one's own
user shuts out the documented case of another user's server, with a token that it gave out.

**Tests.** `strangers::a_token_goes_through_no_other_users_listener_even_if_that_relays`, and
`a_token_goes_to_the_server_of_another_user_that_gave_it_out` for the other side. Both need root, and fail in CI without it.
The tester's own script listens as the same user, and so still sees the token: that user can read it from its file anyway.

**Cost.** Two socket look-ups for each new loopback connection. A proxy that a third user runs without TLS gets no token,
nor does a port that the kernel forwards with no listener. `curl` cannot be protected this way.
