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

**A later tester (a model) found more.** Two of these had been right in 0.7.0.

| Case | Was, ms | True | Fix |
|---|---|---|---|
| Two waits for two streams in the order of the launches, both hidden | 132, up to 228 | 228 | If the next wait is of the same kind and no MPI call lies between, the figure has the stream that was launched first too |
| A `clEnqueueWriteBuffer` that does not block | 216, down to 132 | 132 | A write that was not seen to wait has an edge only at the high end, unless it is the stream's last wait |
| A kernel behind `cudaMemcpyAsync` | 40 | 140 | A stream's copy is the kernel of such a call. A kernel that began late for no reason in the trace keeps that time |
| A kernel behind `cudaStreamWaitEvent` | 100 | 140 | It follows the launch before the last `cudaEventRecord`, or the kernel that ended as it began. Earlier launches lead to its stream too |
| A wait by `cudaStreamQuery` | 21 | 140 | A query is read as a write is |

The first two are two truths with one trace, since OTF2 has neither call's arguments. The range holds both, and the figure is the guess at the commoner program. Hidden waits against the order of their launches, with no MPI between, now have the figure at the wrong end.

**Those fixes guessed too boldly,** as a third tester (a model) found. 0.7.0 had these right.

| Case | Was, ms | True | Fix |
|---|---|---|---|
| One query that did not wait, then a launch and a real wait | 216, no range | 132 | A query or write that was not seen to wait is never certain. The figure has it only if MPI and another such call come next |
| An event's calls next to launches on other streams | 144, no range | 84 | Unless the kernel was seen to wait, the low end lacks the tie. The figure has it only if the rank uses two streams |
| A copy on its own stream, launched first and awaited last | 192, down to 144 | 144 | Copies do not count in the order of launches |

**Left.** Where several streams have queues at once, kernels can swap launches. A stream that waits for an earlier event than the last is tied to the last, unless its kernel was seen to wait, and the range lacks the true tie. It lacks a guessed one too if an earlier wait was possibly for the same launch. A non-blocking read that comes after its kernel has ended, with no other wait before the next kernel, is taken for a blocking one.

**Cost.** About three events for each kernel, where it was three for each wait. `casita-jacobi-hybrid` keeps its 76,898 events, and its 33.82 s for halved compute. A rank with streams has its records read twice: that import took 0.78 s of CPU with a development build, and 0.51 with 0.7.0's release. A stored trace keeps its old edges until it is imported again.

**Test.** `gpus::` in `crates/cli` plays twenty named programs and random ones with other lengths. On the seeds 100..159, with host work at a tenth and at twice its length, 0.7.0 missed 5 of 120 and this none.
