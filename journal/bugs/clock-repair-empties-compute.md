# Repairing clocks could leave a rank's compute with no length

**Found in** seed 41000202 of `RIPPLECAST_JUDGED`, under drifting clocks: a pipeline of 67 ranks, which a scatter from rank 42 closes into a ring.
Clocks ended up 9.6 ms off, and 1,013 calls were then shifted to end after their causes. Each shift took its time from the compute that followed.

**Causes.** The true clocks keep every bound, so any shift under steady drift means that the estimate failed. We compared repaired with true times on the
judge's seeds 0 to 1,499, three quarters under drift and the rest under offsets alone. 57 had shifted calls, for two reasons, and a third showed beside them.

1. Clocks were placed one at a time. Around a ring no single clock can move to make room, and the step that moved them together changed only offsets.
2. Probes were no evidence, though the build holds them to causality. A probe sees a message before its receive does. This was most of the 57.
3. A clock whose bounds lie close together in time got up to 2,000 ppm of drift, which broke nothing.

| Option | Why not, or why |
|---|---|
| Carry a shift forward and let it fade, as a controlled logical clock does | It keeps lengths, but leaves the clocks 9.6 ms off, and each window would depend on all before it. Not built |
| A linear program, solved by a crate | Factoring fills in on a torus of thousands of clocks. Not built |
| **Fit all offsets and drifts at once, by least squares in which a bound costs only while it is broken** | Convex, and conjugate gradients need no matrix. It runs only if bounds are still broken or a drift is over 300 ppm |

The same fit takes up to 64 knots, for clocks whose rate changes. Probes, and sends whose request is freed, are now evidence.

| Of 1,500 programs | Before | After |
|---|---|---|
| With a shifted call | 57 | 0 |
| With an event whose length is off by over 2 us + 0.02% | 45 | 2 |
| With a clock over 0.1 ms off | 56 | 40 |
| With a clock over 1 ms off | 11 | 7 |

300 fresh seeds had no shifted call and no such length. Seed 41000202 is now within 29 us. With each node's rate also changing by up to 200 ppm, 3 of 79 fresh
programs had shifted calls, and no length was off by 1 us + 0.02%.

Two of the last 7 were 0.5 s off: only collective writes tied their groups, and file calls were not sampled, since they say nothing of the network. They now are, and both are within 1 ms, about the room that their other calls leave.

**Wrong guesses.** The ring looked like the whole cause, and explained about one case in six. In the first fit, the wait for a non-blocking collective counted as leaving it
together with the others, which pulled clocks to 1,800 ppm. The two lengths that are left are in programs on subcommunicators, and under 34 us beyond that allowance.

**Left.** Clocks that break no bound can still be off where the messages leave them room. A clock that jumps back, or a bad timestamp, is no drift:
its call is still shifted, what follows is that much shorter, and `calls_shifted` says so. The fit's work is bounded, at some seconds, and it sees only the sampled messages of a large trace.

**Tests.** `true_clocks`, in `crates/graph`.
