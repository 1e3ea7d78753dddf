# A change of nothing gave a slower network more stalls

**Found by** a tester (a model) as a lead, and then shown by a tester of the clients (a model) that had not written the code.

**It showed** on `solver` with `--network latency=+100us`: `--trim to=100s` kept the digest, and gave five stalls for one.

**Cause.** A run that changes only the network shares the recording's loss table. With any other change it made its own, from work that had the new network in it.

**Fix.** Under anchored costs, a loss table is always read without `--network`, as the manual says.

**Test.** `combined::a_change_of_nothing_gives_a_slower_network_no_other_stalls`, in `crates/cli`.

**Cost.** None. Such tables now read fewer single events.
