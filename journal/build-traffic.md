# What the hour's build sends

**Problem.** On 300 one-core machines, matching the hour of `ocean` took 33 s. Four local servers with TLS, each with the same share
(65,536 ranks, 28 windows), need 6.4 CPU seconds each for it. What they lack is the tunnel, which uses the server's own core, and the proxies.

| For each server, calculated | MB each way |
|---|---|
| Its slices, to their proxies | 330 |
| Others' slices, passed on as a proxy | 300 |
| Second copies of its tiles | 370 |

## Options

| Option | Measured | Verdict |
|---|---|---|
| Slices go straight to their builders, if each pair of servers has those of 100,000 events | 76 local servers, 4,096 ranks, 1,000 steps, one run each: the median one sent 26 MB while matching against 35, and took 0.40 CPU s against 0.54. Teams have only three members there | Chosen |
| Second copies wait for the first run | 300 machines, one run each: matching took 19 s against 26, and the first `why` then 24 s against 19. The cause of that is not known; the copies are made meanwhile | A switch, off. It gained the user a second, and costs slack |
| Compress the patterns in slices | `ocean`: 2.35 bytes an event for 2.49. Each four windows sent carry a pattern, so by calculation a tenth less is sent | Kept |
| Store lengths less their kind's least, in place of differences | Not built. A slice's lengths took 2,386 bytes, and fixed widths for each kind would need 2,190 before any overhead | |

A builder makes as many calls either way, since it was also a proxy for others. Only the connections are more. They are opened during slicing,
and 16 calls are open at a time, so that none lasts long enough to need pings. With 1,000 servers the hour still takes proxies.

**The question for 300 machines.** What does a byte cost there, and so what does each option gain? Loopback cannot tell.

## On 300 machines

One build of the hour at a1cf1a8b, with direct slices and both copies. Seconds, from the servers' debug logs:

| Stage | Wall | Median server: its process | The tunnel and the host | Idle |
|---|---|---|---|---|
| Two surveys, their collection and the plan | 7.4 | 1.8 | 0.3 | 5.4 |
| Slicing | 9.6 | 4.8 | 2.5 | 2.4 |
| Matching | 26.4 | 9.3 | 12.2 | 4.8 |

The median server sent 787 MB while matching, so a byte sent and one received cost 15 ns outside the process. The 330 MB of slices alone
are then 5 s, and with 16 s in the process, a build of 15 s is out of this design's reach there.

| Found | Change | In a later build there, with all four |
|---|---|---|
| 98% of the survey's tasks had ended after 2 s, and the rest took until 4.5. Those had been dealt to or taken by servers without the chunks, and took up to 2.9 s for 0.1 s of work. One holder sent 277 MB. Slicing had the same tail | In a large cluster a holder takes up to twice its share, and others wait for as long as a move costs | The survey's tasks took 2.4 s in all, and no server sent over 3 MB |
| Opening the connections held up the first slicing tasks for over 2 s | They open while the leader collects the surveys | Slicing took 7.2 s for 9.6, with the first change |
| The lead-in's 4,096 tasks of 3 ms kept the leader busy for 0.9 s | A few tasks a server, and compressed inputs | 586 tasks, in 0.5 s |
| Each block of 22 kB was a write of its own | The blocks of a bin are written together | The median process took 3.7 s to slice, for 4.8 |

That build took 37 s: 5.2 until slicing began, 7.2 for slicing and 24.9 for matching. While matching, the median server spent 4.4 s in its own code, 5.1 in the kernel,
7.6 in the tunnel and 3.6 waiting for its host, was idle for 4.2, and sent 758 MB. So bytes limit it, and not the matcher. But the processes alone take 15 s
over the three stages, so no saving of bytes brings the first `why` to 20 s.

## Detail follows later

Leaving out the whole second copy saved 7 s, and left runs with one holder for each window. Runs read only programs and inputs, which are 40% of a tile. So with over 64 servers, a
first holder that has built and kept a window sends only those. The second fetches the whole tile after the first run, or when it needs the detail. That sends the 40% twice, in the background.
If the first holder is lost before then, whatever reads single events waits for a rebuild. Windows whose shards lie on several servers are sent whole.

## A slicer that stutters

The hours of `solver`, `hotspot` and `coupled` matched in 46, 107 and 84 s, and their median servers waited 18, 12 and 5 s for slices. In the first, 224 builders' calls to one slicer failed within
two seconds. It went on working, but nobody asked it again, and its stand-ins took 18 s, probably since they read its chunks from afar on busy cores. A slicer that has failed a call is now asked
again every half second while they work, and the first reply counts.

The last two also took 1.7 and 2 million page faults a server, since a window outlasted the second for which the allocator kept freed pages. Keeping them for 15 s took a local `coupled` of 65,536 ranks from 925,000 faults to 286,000.

## Both on 300 machines

Two builds of the hour of `ocean` took 52 s each, and 29 and 30 s of that to match. So **no gain in time was shown.** But those hosts were slower: the survey took 3.0 s in its own code
for 1.8, though old and new take the same side by side on one machine. While matching, the median server sent 554 MB for 758, and took 6,000 and 22,000 page faults for 81,000.
Over 200 calls gave up on one slicer in each build, and the median server waited 4 s for slices in all. `split`, `solver`, `hotspot` and `coupled` were not built again.

**Left.** A task of matching that is taken over takes 4 s, since it sends both copies. Preferring the second holder would halve that.
The leader takes 1.2 s to collect the surveys. And a tile's detail, which is over half of its bytes, could stay with the ranks' holders and never be sent.

## Starting a stretch

A server has only 29 windows of the hour, and matching one in full costs as much as ten from a template.

- A warm-up now *skims* a window that ends at a cut or at rest. It reads each rank's last call, or checks that all halves pair up.
- A task that is taken over keeps its server's templates.

## The retries of `split`

A sleeping rank lists its last receives, from which a warm-up knows what is still undelivered. After a stall in step 0 it had none to list.
A rank that has posted so little that it lists everything now expects the first messages of every other channel.
