# Predictions tied GPU kernels to the wrong calls

**Found by** a tester (a model) that had not written the code, with OTF2 archives of four plain programs. Quicker host code was mispredicted by up to nine times, in ranges of no width. Two cases were right in 0.6.0, which had no edges. **It is fixed.**

| Case | Cause | 0.7.0, ms | Now | True |
|---|---|---|---|---|
| Two launches with work between them | Only the first launch after a wait opened an edge | 220.6 | 360.5 | 360.6 |
| Score-P's `COMPUTE IDLE` on the stream | Any region on a stream was a kernel | 191.4 | 20.4 | 20.4 |
| A blocking `clEnqueueReadBuffer` | It was not known as a wait | 20.4 | 160.3 | 160.4 |
| A wait for one of two streams | Every wait was for the busiest stream | 380.5 | 220.7, up to 380.5 | 220.7 |

**Fix.** A stream is a queue, so a wait for it ends at the latest of: each launch, plus the stream's work from that launch's kernel on. Every launch now has that edge.

- **Which launch?** A kernel takes the earliest unused launch after which it began promptly, given the end of the kernel before it. Failing that, it takes the latest.
- **Which stream?** The import reads the main thread's waits ahead. A wait is not for a stream that still runs at its end, and is for the one that it was seen to block on. Where it blocked on none, the figure takes the stream that was done first. The others get an edge at the high end, and in the figure too if no other wait comes before their next kernel.
- **Did it block at all?** OpenCL's reads, writes and maps, and `cudaFree`, have no edge at the low end unless they were seen to wait, or are the last wait before the stream's next kernel.
- **Regions with the role *artificial* are no kernels.** Score-P's source gives that role to `GPU IDLE`, `COMPUTE IDLE` and `BUFFER FLUSH`.

Putting all edges at the wait's end would need no reading ahead. But a slow kernel would then lie in an edge, where no mend reaches it, as [before](gpu-work-left-out-silently.md).

**Left.** Where several streams have queues at once, kernels can swap launches. Edges between streams, as by `cudaStreamWaitEvent`, are not read, and only the high end has what follows from them. A non-blocking read that comes after its kernel has ended, with no other wait before the next kernel, is taken for a blocking one.

**Cost.** About three events for each kernel, where it was three for each wait. `casita-jacobi-hybrid` keeps its 76,898 events, and its 33.82 s for halved compute. A rank with streams has its records read twice: that import took 0.78 s of CPU with a development build, and 0.51 with 0.7.0's release. A stored trace keeps its old edges until it is imported again.

**Test.** `gpus::` in `crates/cli` plays eight named programs and random ones with other lengths. On the seeds 100..159, with host work at a tenth and at twice its length, 0.7.0 missed 5 of 120 and this none.
