# A prediction left out the GPU, and did not say so

**Found by** a tester (a model). Each step launched a kernel of 8 ms and worked 10 ms on the host. With the host's work 90% shorter, 20 ms were predicted for 160, with no note. **It is fixed.**

**Cause.** The import only counted GPU streams, under a name that predictions do not repeat. Streams in a location group of their own, as OTF2 3 allows, were not even counted.

**Fix.** Streams count as not modelled, so every prediction names them. The first launch after a wait for the device opens a request, and the next wait ends it with the time for which the busiest stream worked.
That is an edge on the rank itself. The tester's job is now predicted at 160.3 ms, for 160.4.

| Option | Why not, or why |
|---|---|
| A stream as one more rank | Launches would be fitted as latency, and `diagnose` would lead with the GPUs' ordinary work. Not built |
| The wait as a call, with all the kernels' time on its edge | A slow kernel would no longer be any rank's stall, and nothing could mend it. Not built |
| **The wait stays compute, and begins only once the kernels' hidden part is done. At the low end of a range it is waiting** | Quicker host code stops at the kernels, a slow kernel is still its rank's stall, and the range holds a wait that slower host code uses up |

In `casita-jacobi-hybrid`, whose kernels are hidden far behind the host's work, halving all compute gives 33.82 s before and after. It has 76,898 events for 64,898.

**Limits.** [A later fix](gpu-edges-are-wrong.md) gave each launch and stream its own edges. Launches and waits are known by their names in CUDA, HIP and OpenCL, on the main thread. Other kernels, and `--costs model`, have only the note.
`--slow-compute` of the wait's own region scales it, as it does any compute. A trace that an earlier release imported has no kernels in its chunks, and gets only the note until it is imported again.

**Tests.** `devices` in `crates/sim`, and `diagnosed::a_stall_of_a_gpu_is_its_ranks` in `crates/blame`.
