# Servers that are away, and what an acknowledgement may rest on

## A server that is off has lost nothing

The store says "no such chunk" only after hearing from all members but one machine. That was sound, but
the catalogue shrank the membership by itself: after 10 minutes, or at once when another server took an
address. Eight servers that came back on each other's addresses, three of them late, became five, and
acknowledged chunks were called absent.

| Option | Verdict |
|---|---|
| Never remove a server without an operator | Safe, but the second of two losses a month apart would block every `--partial` seal until someone acts. |
| Remove it once `under_replicated` is 0 | Wrong. The count sees only data of which a live server has a copy. |
| Mark it *covered* when a count proves that nothing can be only on it | Chosen. |

The proof is the old one: two machines had each acknowledged record. If one machine is away and no other
can have an old disk, the live servers have everything. If a new id has taken its folder or address, that
was the one lost disk that the promise allows, so restarts elsewhere do not matter. With two machines away
there is no proof, and both stay until they return or `cluster forget` is run. For sealed traces the seal
says how many chunks there are, so the status can count those that are out of reach.

The new test of changed addresses also found that voters could not find each other, if none came back at an
address that the others remembered for a voter. A server now passes on where it last saw each voter, and
the hearer calls that address before believing it.

## Uploads to a stale server

A server that was cut off or paused believed that a sealed trace was open, and acknowledged anything.

| Option | Verdict |
|---|---|
| Holders refuse new records once they have the group's manifest | A minority with an old membership uses holders that the seal never reached. |
| A lease on the catalogue | Safe only with bounds on clocks, and a paused machine has none. |
| Ask the leader after storing | Chosen. A server's uploads share one question, and ask at most every 284 ms in a cluster of 300. |

The price is that uploads need a majority, and wait through an election. On 300 machines each uploaded its
133 million events in 38 to 61 s; there is no figure for the old code on those machines.

The same order mends a fault that nobody had reported. A `--partial` seal listed the chunks and committed
later, and left out what was acknowledged in between: 13 of 46 chunks in the directed test. The trace is
now closed first.

## Sending acknowledged bytes again

After holders change, a holder cannot tell bytes that were acknowledged from bytes that lost a race, and
moving its vote sometimes chose wrongly. Marks for winners or losers would have to be replicated and could
contradict each other. So votes no longer decide a refusal. Bytes of which any copy exists are taken, and a
refusal needs the same proof of absence as a 404. To keep a race's loser refused, its upload withdraws the
one copy that it made, and repair waits 2 s before it spreads a second variant.

A wrong guess: I expected that to be enough. An existing test showed that the copy left by a *failed* upload
was spread by repair in the moment that a cut healed, and was then taken as well. Such a copy now gives way
to other bytes, and repair offers it late.

The cost is that other bytes get "unavailable" rather than a conflict while needed servers are away.

## The checks fail on the old code

| Check | On `01bac7c` |
|---|---|
| `direct cut-off` | 16 of 64 chunks acknowledged that the seal lacks |
| `direct woken` | 14 of 32 |
| `direct racing-cut` | The seal has 33 of 46 acknowledged chunks |
| `direct reallocated` | 5 of 8 servers listed |
| The store's simulation, now resending after rivals | 35 of 200 seeds refuse acknowledged bytes; now none of 3,000 |
| `outages`: late on other addresses, and off for 13 minutes | 6 and 5 of 8 servers listed |
| `voters_find_each_other_when_all_servers_have_changed_places` | No leader in 120 s |
| `tiles_whose_holders_soon_return_are_not_rebuilt` | They are rebuilt |

The harness no longer excuses a refused resend, and moves all servers to each other's addresses as one of
its faults. On 4 clusters with full disks, 411 faults and 30,826 acknowledged chunks gave no violation.
That was with the first engine. With the new one, two runs of about 250 faults at a load of over 100 lost no chunk
and gave no wrong answer, but had 5 and 6 violations: runs with 18 seeds outlasted the 180 s limit, and
questions on a trace that was being deleted got a conflict instead of "not found".
