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
`stalls`. The figures are below.

## Laying a what-if over the recording

With an axis that held every step, a 300 ms stall squeezed a 3.6% change into a few pixels. A stall
that both runs have now goes off the scale, and says so. A run kept only its first variant's step
times, so there was no spread to draw; it now keeps all of them, in a blob that only this chart reads.

## Speed, before the pages had a diagnosis

Seconds from asking for the page, in a new browser window, on servers that have just restarted and
so hold no answer in memory. Each cell gives the range of three such visits: first until the main
picture or table is drawn, then until every part is. A second visit took 0.2 to 0.5 s in every case.

| View of an `ocean` trace | 65,536 ranks, 30 steps | 256 ranks, 8,500 steps |
|---|---|---|
| Steps | 0.2-0.4, then 0.3-0.8 | 0.2-0.4, then 0.3-0.7 |
| Why | 0.2-0.6, then 0.6-1.4 | 0.3-0.6 |
| Why, by rank | 1.1-2.1, then 1.6-2.1 | 0.4-0.7 |
| Waits | 0.2-0.3, then 0.3-0.5 | 0.1-0.3, then 4.4-5.3 for the critical path |
| What if | 0.3-0.4 | 0.3 |

**65,536 ranks and 8,500 steps together were not measured.** What the browser gets is no larger
there, but the heat map and the waits of a whole run read totals that grow with both, and for a what-if may first simulate them again.

These are from `node benches/web.mjs sea 'sea/why?step=20' sea/waits ...`, with a release build
without LTO, `cluster up --servers 3` and headless Chromium. All ran on one heavily loaded
32-core EPYC machine, with release 0.1.0's engine.

The load average was 90 to 150.
