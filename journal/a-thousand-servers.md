# What grows with the number of servers

A trial on 1,000 machines is costly, so `growth` counts each simulated server's peers and segments, and the log names the call that opens
each connection. Virtual seconds say nothing here about cores, or about TLS.

| Found | How | Now |
|---|---|---|
| Every server read the seal's root from its three holders: 107 connections to one, of 300 | Counted | Through proxies. A holder and a proxy each serve at most 20 of 1,000 |
| The same for a run's manifest, and for the graph if handing it out took over 0.5 s, as 64 copies from one core must | Read in the code | The same. The handing out is gone |
| A trace of up to 64 groups had no teams, however many asked: 287 connections to one slicer | Counted | Teams depend on the cluster's size |
| 64 teams gave every server 63 to 78 peers before any others | Computed | 32 teams give 38 on 300 servers, and 62 on 1,000. Slices cross the network 1.9 times where it was 1.8 |
| Jobs' leaders and relays were the lowest ids, so growth replaced 70% of them with cold servers | Read in the code | The lowest ids among the 256 that have been up longest. The very oldest would share a rack |
| Runs filled their teams with newcomers, which each fetch the graph and then every tile from a busy holder | Read in the code | Only runs that go by timestamp or have several seeds do |
| Each join named all machines again, with three strings for each member | Read in the code | Only if some server is in a container |

The last three were not measured by themselves.

Growth from 300 to 1,000 brought no election and moved no copy. No call failed, runs of 108 ms took at most 113, and the slowest status took 0.56 s.
The median server had 15 to 18 peers in a build of `ring`, and the busiest 107 on 300 servers and 192 on 1,000. Some 60 of those took its tiles.
In a run the busiest had 45 and 44.

A wrong guess: the check's first scenario was jitter, and one server read tiles from 68 others. With the check's tiny windows a
segment of noise spans many servers, so few took part. It now slows the halos.

## Left

- The builder of a window with no cut near it sends tiles to every server of its row, up to one for each shard.
- While servers join, `cluster status` counts up to four times, since no count finds all at one epoch.
- Each server applies each join in time linear in the members.

## Memory

An idle server now gives back its allocator's spare pages after 15 to 30 s, and what questions cached after 5 minutes. Three servers with one
thread and `--memory 1GiB` took `ocean` of 65,536 ranks and 8 steps, on a busy machine. They peaked at 846 to 910 MiB in the build, and at 352 MiB or less in runs,
`why`, `waits` and `diagnose`. After the build alone they held 207 to 227 MiB, and 97 to 119 MiB after 50 s, of which 32 are the program's own file.
