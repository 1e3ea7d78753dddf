# Timing the engine against the release

**Problem.** Targets are ratios to release 0.1.0, and one binary's speed differs between virtual machines of one kind.
Current figures and their method are in docs/performance.md.

| Option | What it showed | Verdict |
|---|---|---|
| Divide by a figure from another day | The release's `split` took 3.52, 5.37 and 3.81 s on three quiet machines | Rejected |
| Take turns on a busy machine | LogGOPSim was 883 and 607 times as slow in two tries, with two builds of ours | Only for inputs that the quiet machine lacked |
| Take turns on a quiet machine, and repeat on another | Gains of 4.4x and 5.7x for `irregular`, across its target | Chosen, with both published |

## How the gains grew

One core, with jitter everywhere. Each column is a machine and a seed of its own, with AVX2.

| | `aa43ed3` | `f9390e0` | `e756fd0`, with [narrow lanes](narrow-lanes.md) | `5b2fea8` |
|---|---|---|---|---|
| `ocean` | | 4.1x | 9.2x | 9.8x |
| `solver` | 6.1x | 5.1x | 14.1x | 14.3x |
| `split` | 3.1x | 2.7x | 8.0x | 6.9x |
| `coupled` | 3.3x | 2.8x | 6.7x | 8.3x |
| `hotspot` | 2.4x | 3.0x | 5.9x | 5.6x |
| `ocean`, `ordered` | | 0.5x | 3.4x | 3.4x |
| `ocean`, model costs | | 0.4x | 1.0x | 1.0x |
| 32 CPUs, M events/s | 1,434 and 1,456 | 1,917 | 3,347 | 2,801 |
| That, of independent runs | 68% and 63% | 88% | 68% | 52% |

`solver` had 49 M events at `f9390e0` and 122 M later, so part of its gain is a fixed cost spread more thinly.

## What it taught

- **A faster kernel lost a target that had been met.** With 1 ms more a round trip, `split` on 8 servers went from 0.65 to
  0.88 s at `f9390e0`, and from 0.41 to 0.84 s at `5b2fea8`. The time with the delay hardly moved.
- **`ocean` does not stand for real programs.** `ordered` gains 3.4x on it, and 0.9x on LAMMPS, MITgcm and FD4.
- **The release is no oracle for model costs.** FD4's recorded step is 815 ms. Without jitter, model costs give 652 ms in
  0.1.0 and 579 ms now, so the new figure is further from the recording. MITgcm's two differ by 0.4%. The cause was not
  bisected. The benchmark still fails on this difference, but after it has timed the rest.
- **Not timed again:** periodic noise on 8 servers of 4 threads, which cost 2.2 plain runs at `d1ded58`, against a target of 1.5.
