# A leader that took no calls was never replaced

**Found by** a tester of faults (a model) that had not written the code.

**How it showed.** A firewall closed the leader's port. Its heartbeats still went out, so four healthy servers answered 503
for as long as the rule stayed.

**Cause.** Followers judged the leader only by its heartbeats.

**Fix.** Each voter calls the leader twice a second. After two failures it polls the others, and if most agree, the one with
the longest log stands. This holds in clusters of any size.

**Test.** `reach::a_leader_that_takes_no_calls_is_replaced` in `crates/control`, on 3, 5 and 70 servers. It fails without the
calls.

**Cost.** Two small calls a second from each voter.
