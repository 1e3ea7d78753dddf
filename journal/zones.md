# Zones

**Problem.** Losing a rack of three machines in nine lost 80 chunks. Giving a rack one `--machine` kept the
data, but left three racks with three voters.

| Option | Why not, or why |
|---|---|
| Prefer other zones, and count machines | An acknowledgement from two machines of one rack would not survive it |
| Two levels in the store | Every proof of absence would be written twice |
| **A zone replaces the machine** | Chosen. The store already handles a machine with many servers, and a machine that changes its name, so it needed no change |

The price: with just three zones and one away, data has two copies until it returns or is forgotten. Under three
zones, machines stay in force, since two zones could hold only two copies, and one of them has half of the votes.

- **Zones that are down still count,** or a rack's loss would relabel every server at the worst time. Draining ones
  do not, so that a drain ends with three copies.
- **Voters** go one to a zone, and then a second. Four voters with two in one zone would lose their majority with it, so those are cut to three.
- **The leader doubts itself** when many machines fall silent, by a second for each, up to 30 s. Counting zones
  instead would remove that guard, since three would then be the most. So only the zone with most misses counts as one.

`ripplecast-seeded zones` destroys, cuts off, kills or pauses a zone under load, and demands an import, two runs and two
questions while it is away. Its first form failed on seed 0 by its own mistake: the load fills the user's queue on purpose, and it
took that refusal for a failure. It now asks again, within the same limit of time.

## Measured

Seeds 0 to 5, 100 to 129 and 201, with 4 to 27 servers, broke no promise. In virtual time, with servers slowed a hundredfold,
that work took 4 to 14 s beside the load alone, and up to 20 s beside a zone's failure. So nothing stops, but no bound of 2 s is shown.

Nine real servers on one host lost two racks of three in turn, each with its disks. Right after each kill, an import, a `restep`
and a run took 0.9 and 1.3 s together, and an export gave the same bytes.
