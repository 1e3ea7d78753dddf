# Timing steps by the ranks that step together

## The problem

A step ended when the last rank of the job left it. A rank with no steps stayed in start-up until the
end, so every step took 0 ns and `stalls` said "No stalls". A server that passed its marks late did the
same to some of the steps. Such a rank also put start-up into every window's range of phases, so a
question about an early step could take in the whole trace.

## The data model

| Option | Cost | Outcome |
|---|---|---|
| Leave ranks without steps out of a phase's end | Smallest | Does nothing for servers with marks, or for a second model |
| One list of step numbers, and results kept by group and phase | The engine needs each rank's group. A group lacks some of the numbers, so it has empty steps again | Rejected |
| Phases counted within each group | The engine needs the group, and a phase means nothing without its rank | Rejected |
| Each group has its own run of phase numbers | The engine does not change. Only code that compares two ranks' phases must take care | Chosen |

A window lists one range of phases for each group, so servers no longer widen the model's. On 128
ranks and 4 servers over 600 steps, `stalls` finds the 6 planted stalls in 0.4 s on a busy machine.
It found none before.

## Who steps together

Sorting by list of steps alone splits a rank that skips a step, and keeps a server that passes all 40
marks in a burst. Sorting by pace alone splits off the slow rank that a user is looking for. What does
harm is narrower: being *late and then quick*. A rank that leads is never last to leave, and one that
trails evenly, as in a pipeline, shifts every step alike. A rank that catches up after one stall is late
and quick too, and must stay, so the rule asks for it in both halves of the run.

Each rank keeps 24 steps, picked by a hash of their number so that all pick alike and no period of
output is missed, and its last.

## Choosing steps again

| Option | Outcome |
|---|---|
| Build the same trace again, and keep each run's old graph | A trace's name would stand for two sets of steps, `compare` would cross them, and running jobs would have to be drained |
| Copy the chunks with new marks | Three more copies of up to 80 GB |
| A new trace over the same seal | Chosen. The catalogue gains two fields, and a deleted trace's data is freed only when none refers to it |

The price is that the first trace's graph is kept as long as its chunks, since the store frees by owner.
A recording's choice travels with the request that begins its upload: its agents seal it themselves, so
there is no later moment at which the command could set it.

A region's name is not enough. Debian's PETSc hides its symbols, so its calls come from regions such as
`libpetsc_real.so.3.18+0x85f054`, and no region is entered once a step. But its user knows how many
steps there were. Hence `--step-count`.

## Checks

99 tables of servers, lone ranks, rare regions and loops that only post, with varied sizes and periods:
18 were right before, and 98 are now. The last has 2 rounds of 3 sends, and gives 6 steps. Six traces
were derived at once beside a run, on four servers of which one was killed. Equal choices gave equal
steps, the first trace's answers did not change, and all six answered after it was deleted.
