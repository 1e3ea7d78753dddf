# The web view

## Signing a browser in

The embedded server and local clusters need a token, since other users share a login node. Tokens do
not expire, and the embedded one is an admin's. The options were weighed, and only the last built.

| Option | Against it |
|---|---|
| The token in the address | It stays in the terminal's and the browser's history, and never expires |
| A one-time code traded for a cookie | Cookies ignore ports, so any other user's server on 127.0.0.1 gets it. A session that all servers know needs the catalogue |
| A gateway in `ui`, with a key that dies with it | One more hop, and a call that the browser abandons still runs to its end |

The gateway also settled three things that the others leave open. The browser would not trust a
cluster's own authority. A page is tied to one server, and dies with it. And the embedded server
changes its port when another command takes it over. The command line's client handles all three,
so the gateway is some 70 lines around it. `ui` starts no browser, since the key would show in `ps`.

## What a stall looks like

The first plan was a map of nodes by step, from the totals that a run stores. On `split` at 1,024
ranks, an 8 ms stall crosses every rank in 6.7 ms of a 23 ms step, so that map is one solid column.
The wave shows only with columns of time, which takes a re-simulation. So a stall opens by rank,
framed from the origin to the last rank hit, when that is at most 4 million events. Past that it
opens by node, with a link to the ranks near the origin.

## Drawing before the slow answer

One call for all of `waits` took 2.2 s on 4,096 ranks (debug build, loaded machine), because it
re-simulates a sample of the critical path. The page now asks for the stored totals first, and for
the path after. Likewise the map of nodes does not wait for `why`, and step times do not wait for
`stalls`. The figures are in docs/web.md.

## Laying a what-if over the recording

With an axis that held every step, a 300 ms stall squeezed a 3.6% change into a few pixels. A stall
that both runs have now goes off the scale, and says so. A run kept only its first variant's step
times, so there was no spread to draw; it now keeps all of them, in a blob that only this chart reads.

The timings in [the manual](../docs/web.md#speed) were taken at a load average of 90 to 150 on 32 cores.
