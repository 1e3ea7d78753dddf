"""Writes OTF2 archives of jobs with GPUs into this folder: `gpu_jobs.py FIRST_SEED END_SEED`.

It prints how long each takes as written, and with the region `host` at a tenth and at twice that.
"""

import json
import random
import sys

import _otf2
import otf2

STEPS = 12
HOST, REST = ("work", "host", 10_000), ("work", "rest", 10_000)


def launch(us, stream=0, name="cudaLaunchKernel"):
    return ("launch", name, us, stream)


def wait(name="cudaDeviceSynchronize", stream=None, lag=0):
    """With a `lag`, it is not for the stream's last so many kernels."""
    return ("wait", name, stream, lag)


def sync(stream):
    return wait("cudaStreamSynchronize", stream)


def copy(us, name="cudaMemcpyAsync"):
    return launch(us, name=name)


AFTER_EVENT = [("mark", "cudaEventRecord", 0), ("follow", "cudaStreamWaitEvent", 1)]
LAST = [("work", "host", 6000), wait()]
ENQUEUE = launch(8000, name="clEnqueueNDRangeKernel")
NAMED = {
    "two-launches": [launch(100), REST, launch(8000), HOST, wait()],
    "queued": [launch(3000), launch(3000), REST, launch(2000), launch(4000), HOST, wait()],
    "idle-shown": [launch(1000), HOST, wait()],
    "blocking-read": [ENQUEUE, HOST, wait("clEnqueueReadBuffer", 0)],
    "edge-and-interior": [launch(9000), launch(100, 1), HOST, sync(1), REST, wait()],
    "each-stream": [launch(9000), launch(4000, 1), HOST, sync(0), sync(1)],
    "double-buffer": [launch(8000), wait("cudaEventSynchronize", 0, lag=1), HOST],
    "streams-in-turn": [launch(9000), launch(100, 1), HOST, sync(0), REST, sync(1)],
    "write-ahead": [ENQUEUE, HOST, ("call", "clEnqueueWriteBuffer"), REST, wait("clFinish", 0)],
    "behind-a-copy": [copy(5000), launch(2000), HOST, sync(0)],
    "behind-a-hidden-copy": [copy(7000), HOST, launch(2000), HOST, sync(0)],
    "behind-an-untraced-copy": [copy(5000, "cudaMemsetAsync"), launch(2000), HOST, sync(0)],
    "behind-an-event": [launch(5000), *AFTER_EVENT, launch(2000, 1), HOST, sync(1)],
    "behind-a-hidden-event": [launch(7000), HOST, *AFTER_EVENT, launch(2000, 1), HOST, sync(1)],
    "queried": [launch(5000), launch(2000), HOST, wait("cudaStreamQuery", 0)],
    "copy-aside": [launch(6000, 1, "cudaMemcpyAsync"), launch(2000), HOST, sync(0), REST, sync(1)],
    "asked-once": [launch(8000), HOST, ("call", "cudaStreamQuery"), launch(100), REST, sync(0)],
    "event-of-another": [launch(100), launch(7000, 2), HOST, *AFTER_EVENT, launch(5000, 1), *LAST],
    "event-for-another": [launch(7000), HOST, *AFTER_EVENT, launch(5000, 2), launch(100, 1), *LAST],
    "many-launches": [*[launch(1)] * 9000, REST, launch(8000), HOST, wait()],
}


def drawn(seed):
    rng, step = random.Random(seed), []
    streams = rng.choice([1, 2, 3])
    for _ in range(rng.randrange(2, 7)):
        step.append(launch(rng.choice([100, 2000, 9000]), rng.randrange(streams)))
        if rng.random() < 0.7:
            step.append(("work", rng.choice(["host", "rest"]), rng.choice([1000, 4000, 10_000])))
        if rng.random() < 0.3:
            step.append(sync(step[-1 if step[-1][0] == "launch" else -2][3]))
    return [*step, HOST, wait()]


def play(step, factor=1):
    """The host's calls in each step, and each stream's kernels, in microseconds."""
    now, steps, kernels, held = 0, [], {}, {}
    for _ in range(STEPS if len(step) < 100 else 2):
        calls = []
        for what, name, *rest in step:
            start = now
            if what == "launch":
                now, own = now + 10, kernels.setdefault(rest[1], [])
                began = max(now, own[-1][1] if own else 0, held.get(rest[1], 0))
                own.append((began, began + rest[0], name))
            elif what == "mark":
                now, marked = now + 2, kernels[rest[0]][-1][1]
            elif what == "follow":
                now, held[rest[0]] = now + 2, marked
            elif what == "call":
                now += 5
            elif what == "work":
                now += int(rest[0] * (factor if name == "host" else 1))
            else:
                awaited = [own for stream, own in kernels.items() if rest[0] in (None, stream)]
                ends = [own[-1 - rest[1]][1] for own in awaited if len(own) > rest[1]]
                now = max([now, *ends]) + 5
            calls.append((name, start, now))
        steps.append(calls)
        now += 5
    return steps, kernels, now


def write(name, step):
    steps, kernels, _ = play(step)
    with otf2.writer.open(name, archive_name="job", timer_resolution=10**6) as trace:
        defs, mpi = trace.definitions, otf2.Paradigm.MPI
        group = defs.location_group("P0", system_tree_parent=defs.system_tree_node("n0"))
        host = trace.event_writer("main", group=group)
        mains = [defs.location("main", group=group)]
        defs.group("all", group_type=otf2.GroupType.COMM_LOCATIONS, paradigm=mpi, members=mains)
        ranks = defs.group("0", group_type=otf2.GroupType.COMM_GROUP, paradigm=mpi, members=[0])
        world, regions = defs.comm("MPI_COMM_WORLD", ranks), {}
        window = defs.rma_win("CUDA_WINDOW", comm=world)
        regions["sum"] = defs.region("MPI_Allreduce", paradigm=mpi)
        regions["idle"] = defs.region("COMPUTE IDLE", region_role=otf2.RegionRole.ARTIFICIAL)

        def region(name):
            return regions.get(name) or regions.setdefault(name, defs.region(name))

        def visit(thread, name, start, end):
            thread.enter(start, region(name))
            thread.leave(end, region(name))

        for calls in steps:
            host.enter(calls[0][1], region("step"))
            for call in calls:
                visit(host, *call)
            end, no_root = calls[-1][2] + 5, _otf2.COLLECTIVE_ROOT_NONE.value
            host.enter(end - 5, region("sum"))
            host.mpi_collective_begin(end - 5)
            host.mpi_collective_end(end, otf2.CollectiveOp.ALLREDUCE, world, no_root, 8, 8)
            host.leave(end, region("sum"))
            host.leave(end, region("step"))
        for stream, own in kernels.items():
            kind = otf2.LocationType.ACCELERATOR_STREAM
            location = defs.location(f"GPU[0:{stream}]", type=kind, group=group)
            thread, free = trace.event_writer_from_location(location), 0
            for start, end, call in own:
                if name == "idle-shown":
                    visit(thread, "idle", free, start)
                if call == "cudaMemcpyAsync":
                    thread.rma_get(start, window, 0, 1 << 20, start)
                    thread.rma_op_complete_blocking(end, window, start)
                elif call != "cudaMemsetAsync":
                    visit(thread, "kernel", start, end)
                free = end


jobs = NAMED | {f"seed-{seed}": drawn(seed) for seed in range(*map(int, sys.argv[1:3]))}
for name, step in jobs.items():
    write(name, step)
totals = {name: [1000 * play(step, by)[2] for by in (1, 0.1, 2)] for name, step in jobs.items()}
print(json.dumps(totals))
