# A server that was cut off held a large upload

**Found by** a tester (a model) that had not written the code. From 24 servers on, one that is cut off takes 8 s to give 503 for an upload of over 64 KiB, or 4 s without a token. Clients are promised 2 s, which small calls get. `/metrics` with a user's token also takes 8 s. The client then goes on to another server, and nothing is lost.

**Cause.** `server/src/http/cut_off.rs` exempts large bodies from its check. With a token, the route then waits for the leader before anything else guards it.

**Fix.** A large call is refused too if the voters are not heard, but only once two of three fixed neighbours do not answer either. The exemption was there because busy voters sent uploads elsewhere on 300 machines, and those do not explain silent neighbours. `/metrics` with a user's token has the check of small calls.

**Cost.** A large call that lasts over 0.25 s sends 12 pings a second, to the same three servers whatever the cluster's size. None goes to a voter, unless that is a neighbour.

**Tests.** `reach::servers_that_are_cut_off_in_turn_…` and `a_server_that_only_the_voters_do_not_answer_…` in `crates/control`.
