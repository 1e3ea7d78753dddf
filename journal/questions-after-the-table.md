# What a question costs once it has the loss table

## The problem

On 300 one-core servers a first `why` took 0.5 to 0.9 s, and `diagnose` replayed the run for each finding. `waits` answered from a sample
above 8 million events.

## What was done

- **`why` makes two passes over a window, where it made five.** One is the run as it was, and one the run without the cause. The second gives
  both the gain and the reach. A shard that the delay reaches only at the cut is not run again.
- **`stalls` explains its entries side by side,** as many as fit in 128 MB.
- **`diagnose` replays a segment once for all mends that cut it alike.** Most of the scenarios that it prices differ in a few segments. A
  segment's gain is kept by a fingerprint of the cuts there, and all ranges are replayed in one round.
- **`waits` follows the whole critical path.** The path passes through every cut, so the holders follow its pieces side by side. This costs
  more than the sample did, and is exact. `steps --ranks` is spread in the same way.

770 answers, about 11 traces under 7 scenarios, were the same before and after, with `waits` held to the old `--whole-path`. One figure was then
corrected: `hops` had left out changes of rank at a cut.

## Measured

The server's processor time in ms, on one thread, without LTO. These are single runs on a loaded machine, so only large differences mean
anything. The what-if is jitter on one node.

| Trace | First `why` | `stalls` | `diagnose` | `waits`, sampled and then whole |
|---|---|---|---|---|
| `ocean`, 65,536 ranks, 24 steps | 218 to 90 | | 1,165 to 684 | 601 to 1,230 |
| `ocean`, 256 ranks, 8,500 steps | 71 to 48 | | 1,040 to 595 | 1,072 to 4,893 |
| `split`, 65,536 ranks | 971 to 467 | 1,989 to 1,090 | | |
| `split`, 4,096 ranks | 523 to 182 | | 951 to 927 | 1,026 to 1,409 |
| `solver`, 65,536 ranks | 905 to 554 | | | |
| `solver`, 4,096 ranks | 312 to 71 | | 2,385 to 1,869 | 661 to 1,910 |
| `coupled`, 65,536 ranks | 315 to 223 | 363 to 103 | 2,034 to 3,067 | 740 to 1,604 |
| `hotspot`, 65,536 ranks | 148 to 102 | | 3,729 to 2,351 | 1,486 to 2,634 |
| FD4 | 239 to 127 | 7,393 to 1,636 | 14,214 to 9,004 | 355 to 1,715 |

`diagnose` on `coupled` is neither faster nor slower: timed alternately, three times each, it took 2,262 to 2,512 ms before and 2,380 to 2,552 after.
In those runs `stalls` took 217 to 250 ms, so its 103 above did not repeat.

On the small real traces every question takes under 0.2 s.

On 300 machines a first `why` under jitter, another network or periodic noise then took 0.2 to 0.35 s.

## Still short of the targets

- A later `why` or `stalls` takes up to 0.8 s on the hour, for a target of 0.3. A server that has not yet been asked first fetches the table.
- Cold `diagnose` on the hour is unmeasured. At the 4 to 7 ns an event above, it would take each of 300 servers 0.55 to 0.95 s. `split`, `solver` and
  `coupled` take 16 to 95 ns an event.

## Designs not built

| Design | Why not |
|---|---|
| Spread one window's shards over their holders | Shards exchange times many times in a window, and each exchange would be a round trip |
| Compare the two runs only at waits | It changes the reach that `why` reports |
| Run the second pass only where it differs from the first one's logs | Not tried. It would help most with `split` and `solver` |
| Expand single tracks, and not whole shards, along a path | Not tried |
| Fetch the table while the first pass runs | Not tried. It is the next step for a server's first question |
