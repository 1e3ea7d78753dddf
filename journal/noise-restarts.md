# Restarting repeating noise

**Problem.** Periodic, coscheduled and measured noise kept one clock, so a run was one segment: 50 s for one node on
the full hour. Random noise restarted after 50 detour lengths of *recorded* time, which left `solver` some tens of
segments, although 2% on all its ranks makes it twenty times as long. A restart may move the time that noise adds by 1%.

Errors are shares of that time, against `--noise-clock exact`: the mean over seeds and its standard error, from
`examples/restart_error.rs`. Noise is 2% in detours of 1 ms unless it says otherwise. [The model](../docs/model.md#restarts) has the rule.

## No warm-up

The plan was to run a few cuts before each segment and discard them. A standalone prototype had shown errors of +23 to +31% without that,
for random noise on one node of `solver`. But the prototype starts with detours under way, and the engine with none, which is
nearly right: a cut has just shown that no rank that matters is in one. Wherever the prototype met 1% with a warm-up, it
did so without one too. So none was built. It would have cost an eighth more work, tiles from another server, and a stored offset for each segment.

| Random noise, restarted after 50 detours with none under way | Seeds | Error |
|---|---|---|
| `solver`, 128 ranks, one node | 1,000 | -0.03% ± 0.22 |
| `ocean`, 1,024 ranks, one node | 1,500 | +0.02% ± 0.09 |
| A POP-like program, all 6 ranks; one | 3,000 | -0.02% ± 0.15; +0.25% ± 0.39 |
| PETSc, all 6 ranks | 6,000 | -0.11% ± 0.10 |

With 24 seeds, and 4,096 ranks, the second row read -2.2% ± 0.8. The two clocks are different draws, so random noise needs thousands.

In a *crowd*, with 8 or more ranks in a detour at any time, some are under way at every cut. There the noise begins one
detour before the segment, and 16 fixed cuts are enough. On `solver` with 2,048 ranks, random and periodic noise gave +0.12% ± 0.16 and
-0.02% ± 0.06, and with 4 cuts +0.13% ± 0.16 and +0.14% ± 0.06.

We first kept 16, for safety. But on the full hour of `solver` a server then has under four segments, and one of them
ends in its neighbour's tiles: a run on 32 machines spent 18% of the CPU time on the network and 23% idle. So the rule is 4 cuts.

| Crowded noise | Seeds | 16 cuts | 4 cuts |
|---|---|---|---|
| `solver`, 512 ranks, which is barely a crowd: random; periodic | 64 | -0.01% ± 0.07; -0.01% ± 0.02 | +0.03% ± 0.07; -0.03% ± 0.02 |
| The same, with random detours of 10 ms | 64 | +0.24% ± 0.13 | +0.20% ± 0.14 |
| `solver`, 4,096 ranks: random; periodic | 24 | 0.00% ± 0.16; -0.02% ± 0.05 | -0.07% ± 0.11; -0.04% ± 0.15 |
| `hotspot`, 2,048 ranks, with detours of 10 ms | 500 | 0.00% ± 0.20 | -0.03% ± 0.22 |

FD4 and `ocean` keep their segments, since 100 detours pass sooner than 4 cuts.

## Where the clock goes on

| `ocean`, 4,096 ranks, 32 seeds | A drawn place | The recorded time, stretched by the share |
|---|---|---|
| Periodic, one node | +0.23% ± 0.12 | +0.12% ± 0.13 |
| Coscheduled | -0.06% ± 0.19 | -0.03% ± 0.01 |
| A daemon of 10 ms each second, shared by one node | +0.12% ± 0.73 | +0.12% ± 0.12 |

The means are alike, since the seed picks the phase either way. But drawn places make the number of detours random, so a
single seed scatters up to nineteen times as much. The place is added to each rank's key, and the kernel did not change.

## Locking

Generated and real traces gave under 1% with almost any rule, even at 200 detours a segment. Only a loop made for the purpose broke it:
even steps, and periodic noise on a rank with 0.7 ms to spare. These rows restart regardless, every 2 to 25 s.

| Step | Period | Error |
|---|---|---|
| 5 ms | 50.1; 50.2; 50.3; 50.4 ms | +19%; +6%; +3.6%; 0.0% |
| 25 ms | The same | +24%; +12%; +2.5%; 0.0% |
| 50 ms | The same | 0.0% |
| 45 ms, with no scatter at all | 57; 59 ms | -1.05%; -0.5% |

- Detours lengthen steps until those last whole periods, and then keep falling into the wait. That takes hundreds of steps, so
  neither a warm-up nor longer segments mend it. The rule keeps one clock near such periods.
- The last row is far from any whole number, and still keeps detours out of the wait. That is worth up to a detour's share of a step. We had
  allowed steps of 32 detours, a test found this, and the least is now 100.
- Our first loop had 0.3 ms to spare and showed nothing, because no period that we tried lay in its narrow range.

## With the rule

| Periodic noise | Seeds | Error |
|---|---|---|
| The even loop with steps of 101, 150 and 400 ms, at the 12 periods that restart | 64 | -0.04 to +0.27% |
| `solver`, 4,096 ranks; `hotspot`, 2,048 | 24; 64 | -0.02% ± 0.05; +0.10% ± 0.10 |
| FD4, own phases; coscheduled | 64 | -0.03% ± 0.14; -0.08% ± 0.11 |
| CP2K; with detours of 100 us | 100 | +0.36% ± 0.14; -0.02% ± 0.09 |
| CP2K, one rank | 2,000 | -0.35% ± 0.20 |
| OpenFOAM, with detours of 100 us | 100 | +0.11% ± 0.07 |

## Left

- The rule goes by recorded steps. A slow-down in the same scenario can move them into a lock that it does not see.
- It does not look for locks in a crowd, or where a period has over four long detours. None was seen there, and none is ruled out.
- It takes any steps to be even. Real ones seldom are, so programs with steps under 100 detours keep one clock that mostly need not.
  So does `ocean` with a daemon of 10 ms on one node, where restarts measured +0.6% ± 0.6.
- Where slack absorbs nearly all the noise, as for one node of FD4, a share of what is left means nothing: -52% ± 36 of under 0.005%.
