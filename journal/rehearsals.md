# Rehearsals: runs with no cuts and no noise

**Problem.** `coupled` has no cut, since its output is open across its one world collective. So every run of it is one segment, and [a relay](relay.md) sweeps that on one core at a time:
0.38 ns an event, or 15 s for the hour, and that for each end of a range. Its collectives hold most ranks, so [strips](wavefront.md) do not overlap. The target is 8 s.

**Roofline.** The engine takes 2.2 to 2.9 ns an event on it, which is 0.4 s on 300 cores.

## Options

| Design | Outcome |
|---|---|
| Count a world collective with open sends as a cut | Not built. An open message may arrive after it, so the state is not one number |
| Warm each task up on the windows before it, and check its start afterwards | Not built. Those windows lie on another server, where fetching costs more than simulating, and a task that fails the check would have to be undone |
| Sweep each unpacked slab from a trial start, and let the baton pass those that it matches | Not built. It leaves a chain of 300 batons of 0.5 MB |
| **Rounds of ordinary tasks, for their ends alone** | Built |

Without noise the engine only adds and takes maxima, so a start that is later by an offset gives an end that is later by the same. A state is therefore stored as one time for each variant, and the rest counted
from that, under its hash. Two states differ only by an offset if their hashes are equal, which the leader sees without reading either. If a slab was rehearsed from such a twin of its true start, its true end is known. No result is taken
from a rehearsal, and the run's own tasks must still reach every start.

## Figures

`coupled` on 4,096 ranks, 100 million events and 30 local one-thread servers at a round trip of 2 ms, on a machine with four threads for each core. The relay's build had link-time optimisation, and the other did not. Two tries each, with equal digests.

| | Relay, s | CPU s | Rehearsals, s | CPU s |
|---|---|---|---|---|
| One node 9% slower | 0.86, 0.69 | 2.6, 2.3 | 0.81, 0.73 | 3.3, 3.1 |
| Halos 20% slower | 0.79, 0.98 | 2.6, 3.0 | 0.91, 0.95 | 3.6, 3.8 |

With slower halos, all 29 slabs of 20 steps settled in the second round. So this size shows only the price, a third more CPU time: its sweeps take 0.04 s. **The gain on the hour is extrapolated:** three passes of 0.4 s on the mean server, and twice that on the slowest,
since only one server holds a slab's whole windows.

## A mistake that the check caught

A task that went out late began from the end that its neighbour had just reported, as the run's own tasks do, and so passed for one with a true start. Where the rounds then stopped unsettled, the run failed on its batons.
A second reader found it on a ring. It had also shown as rounds of a single slab, which we had taken for a delay that outlasts its slab.

## Limits

- Noise lies on the predicted clock, so an offset changes the end. Jitter on `coupled` is still swept: 15 to 50 s for the hour, by extrapolation.
- A job with no collective remembers its start for longer than a slab. On 16,384 ranks, `coupled` forgot it within one window in five scenarios of five. `split-uncut` took 16 and 21 windows with one slow rank or node, and had not after 29
  with slower halos, compute or network. So a job is rehearsed only if one of eight sampled tiles has a collective. One that fails all the same loses two rounds or more before it is relayed. That was not timed.
