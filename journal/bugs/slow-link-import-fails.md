# An import over a slow link never ended

**Found by** a tester of the clients (a model) that had not written the code.

**Showed as** "it has stopped responding" after 68 s, over a link of 500 kB/s with a shared buffer of 1.5 MB.

**Cause.** The probe of `/healthz` waited behind the client's own batches for longer than its fixed 2.5 s.

**Fix.** Beside a large body, the client also measures how long a probe takes, and gives later ones twice that. Counting
sent bytes as life was rejected: a whole batch vanishes into the socket's buffer at once. A longer fixed limit would
have slowed every fail-over.

**Test.** `slow_link::a_large_body_gets_through_a_link_that_delays_every_probe`.

**Cost.** The first batches are still sent twice. After a paused server wakes, one upload's fail-over can take up to 40
s.
