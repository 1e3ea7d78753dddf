# Threads, samples and start-up

A trace had only calls. Three threads on one core passed for work, most of MITgcm's critical path was "before global_max_r8_", and the time before `MPI_Init` was in no answer.

## Where it is kept

| Option | Why not, or why |
|---|---|
| A measure of each event, as long blocks have | An event is written within milliseconds, and reading a sample's line can take longer. Names would refer to events, which excerpts and gaps renumber |
| Counts by region in each chunk | Smallest, but a rank is often on the path just when it does something unusual, such as output. Its usual mix would be given for that |
| **Samples by time, beside the events** | Chosen. The graph is unchanged, and the reader lays them on the blocks |

The blocks' times are exact, so samples only divide them: a long block by its own, and a region's short ones by all of theirs, those on the path apart. So the functions, MPI and the unsampled rest add up to the path.

Threads' counts are totals so far, so `diagnose` reads one chunk a rank, and only if a counter says that some rank was short of cores.
