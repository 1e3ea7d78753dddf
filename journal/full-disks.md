# What a full disk may evict

## The problem

Any write evicted the tiles that were used longest ago. With two of three disks full, an import that was then refused
had evicted older traces' tiles. Making them again needed disk for slices, which evicted another trace's, and the two
took turns over 1,000 times. The failure was passed on as "unavailable", so the client retried for 90 s.

## Options

| Who may evict | Trouble |
|---|---|
| Anyone, but only if that makes the write fit | An import is thousands of writes that each fit, and is refused at the last |
| Older traces evict younger ones | No loop, but one question throws away a whole healthy trace |
| Nobody | A lost machine's chunks could stay short of a copy for the sake of tiles |
| **Only the repair of a run or a built trace** | Chosen |

The price is capacity: a disk is now full when chunks and tiles fill it, where chunks could push all tiles out before.
Such a cluster could not have answered anyway. Slices that were made again also stay on disk until their trace goes.

## Answering without disk

Slices and tiles that the disk refuses are held in memory. Slicing only the block that is wanted would need no room, but
a slicer starts at the trace's beginning, so a sweep would take quadratic time and look like the hang that it replaced.
So each group gets its share of the memory, and the first to exceed it fails the question at once.
