"""Writes OTF2 archives with the format's own library, for the reader's tests.

write_archives.py odd FOLDER     what tests/data/odd holds: one of every unusual thing
write_archives.py eight FOLDER   what tests/data/eight holds: calls as Score-P 8.1 records them
write_archives.py long FOLDER    files of many chunks, and a receive that stays open for long
write_archives.py gaps FOLDER    Score-P 8.1's records of nothing, and calls that it has none for
write_archives.py tau FOLDER     TAU's names, and calls for which TAU or EZTrace write no record
write_archives.py race FOLDER    calls of two threads that overlap
write_archives.py files FOLDER   waits and tests for file requests, with and without records
write_archives.py deep FOLDER    130 levels of long names, and two that differ only at the end
write_archives.py mixed FOLDER   waits for a message and a file request together
write_archives.py tree FOLDER    a recursion of long names that branches 256 ways, around one region
write_archives.py gpu FOLDER     what tests/data/gpu holds: kernels, hidden and waited for
write_archives.py plain FOLDER   what tests/data/plain holds: one message, and no further thread
"""

import importlib
import sys
from collections.abc import Callable, Iterator
from contextlib import ExitStack, contextmanager
from typing import Any

otf2: Any = importlib.import_module("otf2")
raw: Any = importlib.import_module("_otf2")

MPI = otf2.Paradigm.MPI
NO_ROOT = raw.COLLECTIVE_ROOT_NONE.value


class Job:
    """Ranks on sockets, two to a node, whose timer ticks in microseconds."""

    def __init__(self, trace: Any, ranks: int) -> None:
        self.trace, self.defs = trace, trace.definitions
        self.processes = []
        machine = self.defs.system_tree_node("machine")
        for rank in range(ranks):
            node = self.defs.system_tree_node(f"n{rank // 2}", class_name="node", parent=machine)
            socket = self.defs.system_tree_node(f"socket {rank}", class_name="socket", parent=node)
            self.processes.append(self.defs.location_group(f"P{rank}", system_tree_parent=socket))
        self.ranks = [trace.event_writer("main", group=group) for group in self.processes]
        locations = [self.defs.location("main", group=group) for group in self.processes]
        kind = otf2.GroupType.COMM_LOCATIONS
        self.defs.group("all", group_type=kind, paradigm=MPI, members=locations)
        self.world = self.defs.comm("MPI_COMM_WORLD", self.group(list(range(ranks))))

    def group(self, ranks: list[int]) -> Any:
        kind = otf2.GroupType.COMM_GROUP
        return self.defs.group(str(ranks), group_type=kind, paradigm=MPI, members=ranks)

    def region(self, name: str) -> Any:
        paradigm = MPI if "MPI" in name.upper() else otf2.Paradigm.USER
        return self.defs.region(name, paradigm=paradigm)

    @contextmanager
    def visit(self, thread: Any, name: str, start: int, end: int) -> Iterator[Any]:
        thread.enter(start, self.region(name))
        yield thread
        thread.leave(end, self.region(name))


def odd(job: Job) -> None:
    world, (zero, one, two, three) = job.world, job.ranks
    backwards = job.defs.comm("backwards", job.group([3, 1]), parent=world)
    # The package's classes cannot make an inter-communicator, so its C interface does.
    bridge, sides = 99, (job.group([0, 1])._ref, job.group([2, 3])._ref)
    definitions = raw.Archive_GetGlobalDefWriter(job.trace.handle)
    raw.GlobalDefWriter_WriteInterComm(definitions, bridge, 0, *sides, world._ref, 0)

    # Steps with work between them, a flush before a send, and a flush after a receive.
    with job.visit(zero, "setup", 0, 10):
        pass
    with job.visit(zero, "step", 10, 40), job.visit(zero, "a/b", 12, 38):  # noqa: SIM117
        with job.visit(zero, "MPI_Ssend", 20, 30):
            zero.buffer_flush(21, 25)
            zero.mpi_send(21, 1, world, 5, 100)
    with job.visit(zero, "step", 45, 70), job.visit(zero, "MPI_Recv", 50, 60):
        zero.buffer_flush(55, 58)
        raw.EvtWriter_MpiRecv(zero.handle, None, 55, 1, bridge, 6, 8)
    with job.visit(zero, "MPI_Finalize", 75, 80):
        pass

    # A matching probe, a non-blocking collective on a reversed communicator, and a put.
    with job.visit(one, "MPI_Mprobe", 0, 27):
        one.mpi_probe(27, 0, world, 5, 77)
    with job.visit(one, "MPI_Imrecv", 27, 28):
        one.mpi_imrecv_request(27, 77, 9001)
    with job.visit(one, "MPI_Ibcast", 28, 29):
        one.non_blocking_collective_request(28, 9002)
    with job.visit(one, "MPI_Waitall", 29, 35):
        one.mpi_imrecv(35, 9001, 100)
        one.non_blocking_collective_complete(35, otf2.CollectiveOp.BCAST, backwards, 0, 0, 4, 9002)
    with job.visit(one, "MPI_Put", 35, 36):
        pass

    # A clock that is 1,000 behind and then loses one more in ten, and calling contexts.
    raw.DefWriter_WriteClockOffset(two._def_handle, 100, 1000, 0.0)
    raw.DefWriter_WriteClockOffset(two._def_handle, 200, 1010, 0.0)
    context = job.defs.calling_context(job.region("unwound"), None, None)
    two.calling_context_enter(50, context, 1)
    two.calling_context_leave(300, context)

    # A worker thread that sends while the main thread waits, and records outside any call.
    worker = job.trace.event_writer("worker", group=job.processes[3])
    with job.visit(worker, "MPI_Send", 4, 6):
        raw.EvtWriter_MpiSend(worker.handle, None, 4, 0, bridge, 6, 8)
    with job.visit(three, "MPI_Ibcast", 0, 1):
        three.non_blocking_collective_request(0, 1)
    with job.visit(three, "MPI_Wait", 2, 10):
        three.non_blocking_collective_complete(10, otf2.CollectiveOp.BCAST, backwards, 0, 4, 4, 1)
    three.mpi_collective_begin(12)
    three.mpi_collective_end(15, otf2.CollectiveOp.SCAN, backwards, NO_ROOT, 8, 8)


def eight(job: Job) -> None:
    raw.Archive_SetCreator(job.trace.handle, "Score-P 8.1")
    world, ops, now = job.world, otf2.CollectiveOp, 0
    definitions = raw.Archive_GetGlobalDefWriter(job.trace.handle)
    bridge, sides = 99, (job.group([0, 1])._ref, job.group([2])._ref)
    raw.GlobalDefWriter_WriteInterComm(definitions, bridge, 0, *sides, world._ref, 0)
    raw.GlobalDefWriter_WriteRmaWin(definitions, 0, 0, world._ref, 0)
    raw.GlobalDefWriter_WriteIoHandle(definitions, 0, 0, 0, 0, 0, world._ref, NO_ROOT)

    def calls(name: str, ranks: int = 3) -> Iterator[tuple[int, Any]]:
        nonlocal now
        now += 1
        for rank, thread in enumerate(job.ranks[:ranks]):
            with job.visit(thread, name, now, now + 1):
                yield rank, thread

    def collective(name: str, op: Any, comm: int, *records: tuple[int, int, int]) -> None:
        """Each rank's record is its root, and its bytes sent and received."""
        for rank, thread in calls(name, len(records)):
            thread.mpi_collective_begin(now)
            raw.EvtWriter_MpiCollectiveEnd(thread.handle, None, now, op, comm, *records[rank])

    nothing, own = (NO_ROOT, 0, 0), raw.COLLECTIVE_ROOT_SELF.value
    collective("MPI_Init", ops.CREATE_HANDLE, world._ref, *[nothing] * 3)
    collective("MPI_Comm_split", ops.CREATE_HANDLE, world._ref, *[nothing] * 3)
    collective("MPI_Comm_create_group", ops.CREATE_HANDLE, world._ref, *[nothing] * 2)
    collective("MPI_Reduce", ops.REDUCE, world._ref, (0, 0, 2000), (0, 1000, 0), (0, 1000, 0))
    collective("MPI_Allreduce", ops.ALLREDUCE, world._ref, *[(NO_ROOT, 16, 16)] * 3)
    collective(
        "MPI_Alltoallv", ops.ALLTOALLV, world._ref, nothing, (NO_ROOT, 90, 0), (NO_ROOT, 0, 90)
    )
    collective("MPI_Bcast", ops.BCAST, bridge, (own, 40, 0), (own - 1, 0, 0), (0, 0, 40))
    collective("MPI_Barrier", ops.BARRIER, bridge, *[nothing] * 3)
    for _, thread in calls("MPI_Win_fence"):
        raw.EvtWriter_RmaCollectiveEnd(thread.handle, None, now, ops.BARRIER, 3, 0, *nothing)
    for _, thread in calls("MPI_File_write_at_all"):
        raw.EvtWriter_IoOperationBegin(thread.handle, None, now, 0, 1, 2, 8, 1)
    for _, thread in calls("MPI_File_write_at", 1):
        raw.EvtWriter_IoOperationBegin(thread.handle, None, now, 0, 1, 0, 8, 2)
    for _, thread in calls("MPI_Bsend", 1):
        thread.mpi_send(now, 1, world, 0, 8)
    list(calls("MPI_Bsend_init", 1))
    for _, thread in calls("MPI_Start", 1):
        thread.mpi_isend(now, 1, world, 0, 8, 5)
    for _, thread in calls("MPI_Wait", 1):
        thread.mpi_isend_complete(now, 5)
    for name in ("Buffer_detach", "Mrecv", "Allreduce_init", "Start", "Wait"):
        list(calls(f"MPI_{name}", 1))

    # A helper thread that polls, and then waits for a message, while the main thread computes.
    helper = job.trace.event_writer("helper", group=job.processes[1])
    with job.visit(helper, "MPI_Iprobe", 20, 21):
        pass
    with job.visit(helper, "MPI_Mprobe", 22, 30):
        helper.mpi_probe(30, 0, world, 0, 4)
    with job.visit(helper, "MPI_Mrecv", 30, 31):
        helper.mpi_mrecv(31, 4, 8)


def gaps(job: Job) -> None:
    raw.Archive_SetCreator(job.trace.handle, "Score-P 8.1")
    world, ops, rank = job.world, otf2.CollectiveOp, job.ranks[0]
    ticks = iter(range(0, 100_000, 1000))

    @contextmanager
    def call(name: str, length: int = 1) -> Iterator[int]:
        now = next(ticks)
        with job.visit(rank, f"MPI_{name}", now, now + length):
            yield now

    with call("Cart_create"):
        pass
    for name, op, root, *sizes in (
        ("Intercomm_create", ops.CREATE_HANDLE, NO_ROOT, 0, 0),
        ("Gatherv", ops.GATHERV, 1, 0, 0),
        ("Allgatherv", ops.ALLGATHERV, NO_ROOT, 0, 16),
        ("Reduce_scatter", ops.REDUCE_SCATTER, NO_ROOT, 16, 0),
        ("Allreduce", ops.ALLREDUCE, NO_ROOT, 2**64 - 1, 2**64 - 1),
    ):
        with call(name) as now:
            rank.mpi_collective_begin(now)
            raw.EvtWriter_MpiCollectiveEnd(rank.handle, None, now, op, world._ref, root, *sizes)
    with call("Irecv") as now:
        rank.mpi_irecv_request(now, 7)
    with call("Send") as now:
        rank.mpi_send(now, 1, world, 0, 8)
    quick = ("Cancel", "Request_free", "Cart_sub", "Send", "Request_get_status", "Teleport")
    for name, length in [(name, 1) for name in quick] + [("Sendrecv", 900)]:
        with call(name, length):
            pass
    with job.visit(job.ranks[1], "work", 0, 1):
        pass


def tau(job: Job) -> None:
    rank = job.ranks[0]
    names = ("damping", "mpi_setup [{a.f90} {1,1}-{9,3}]", "MPI_Allreduce()  ", "MPI_Comm_rank()")
    for now, name in enumerate((*names, "MPI_Sendrecv")):
        with job.visit(rank, name, now, now + 1):
            pass
    with job.visit(rank, "MPI_Ibcast", 5, 6):
        rank.mpi_collective_begin(5)
    with job.visit(rank, "MPI_Isend() ", 6, 7):
        rank.mpi_send(6, 0, job.world, 0, 1 << 20)


def race(job: Job) -> None:
    world, main = job.world, job.ranks[0]
    worker = job.trace.event_writer("worker", group=job.processes[0])
    # Each receive ends first, and may be the reply to what the other thread's call gave.
    with job.visit(worker, "MPI_Ssend", 1, 9):
        worker.mpi_send(1, 1, world, 0, 8)
    with job.visit(main, "MPI_Recv", 2, 5):
        main.mpi_recv(5, 1, world, 0, 8)
    with job.visit(main, "MPI_Barrier", 10, 19):
        main.mpi_collective_begin(10)
        main.mpi_collective_end(19, otf2.CollectiveOp.BARRIER, world, NO_ROOT, 0, 0)
    with job.visit(main, "MPI_Isend", 20, 29):
        main.mpi_isend(20, 1, world, 0, 8, 7)
    with job.visit(main, "MPI_Request_free", 29, 30):
        pass
    for start in (12, 22):
        with job.visit(worker, "MPI_Recv", start, start + 3):
            worker.mpi_recv(start + 3, 1, world, 0, 8)
    # This receive has long waited when the send begins.
    with job.visit(main, "MPI_Recv", 30, 39):
        main.mpi_recv(39, 1, world, 0, 8)
    with job.visit(worker, "MPI_Send", 37, 41):
        worker.mpi_send(37, 1, world, 0, 8)
    with job.visit(job.ranks[1], "work", 0, 1):
        pass


def overtaken(job: Job) -> None:
    """A worker posts a receive during the main thread's, which gets the first message."""
    world, (main, peer) = job.world, job.ranks
    worker = job.trace.event_writer("worker", group=job.processes[0])
    with job.visit(main, "MPI_Recv", 0, 30):
        main.mpi_recv(30, 1, world, 0, 8)
    with job.visit(main, "MPI_Send", 40, 41):
        main.mpi_send(40, 1, world, 0, 8)
    with job.visit(worker, "MPI_Irecv", 10, 11):
        worker.mpi_irecv_request(10, 7)
    with job.visit(worker, "MPI_Wait", 50, 70):
        worker.mpi_irecv(70, 1, world, 0, 16, 7)
    with job.visit(peer, "work", 0, 1):
        pass


def polling(job: Job) -> None:
    """A worker polls for the halo. Another listens for longer than calls are held."""
    world, (main, peer) = job.world, job.ranks
    worker, listener = (job.trace.event_writer(it, group=job.processes[0]) for it in "ab")
    with job.visit(listener, "MPI_Recv", 0, 200_000):
        listener.mpi_recv(200_000, 1, world, 9, 4)
    with job.visit(worker, "MPI_Irecv", 10, 11):
        worker.mpi_irecv_request(10, 7)
    for now in range(11, 310):
        with job.visit(worker, "MPI_Test", now, now + 1):
            pass
    with job.visit(worker, "MPI_Test", 310, 311):
        worker.mpi_irecv(311, 1, world, 0, 8, 7)
    for now in range(400, 70_400):
        with job.visit(main, "MPI_Barrier", now, now + 1):
            main.mpi_collective_begin(now)
            main.mpi_collective_end(now + 1, otf2.CollectiveOp.BARRIER, world, NO_ROOT, 0, 0)
    with job.visit(peer, "work", 0, 1):
        pass


def long(job: Job) -> None:
    rank, polls, test = job.ranks[0], 270_000, job.region("MPI_Test")
    with job.visit(rank, "MPI_Irecv", 0, 1):
        rank.mpi_irecv_request(0, 7)
    for poll in range(1, polls):
        rank.enter(2 * poll, test)
        rank.leave(2 * poll + 1, test)
    with job.visit(rank, "MPI_Test", 2 * polls, 2 * polls + 1):
        rank.mpi_irecv(2 * polls, 1, job.world, 3, 64, 7)
    with job.visit(job.ranks[1], "MPI_Send", 0, 1):
        job.ranks[1].mpi_send(0, 0, job.world, 3, 64)


def files(job: Job) -> None:
    rank, ticks = job.ranks[0], iter(range(100))

    def call(name: str, record: Callable[[int], object] = int) -> None:
        now = next(ticks)
        with job.visit(rank, f"MPI_{name}", now, now + 1):
            record(now)

    def post(now: int) -> None:
        rank.mpi_irecv_request(now, 7)
        with job.visit(job.ranks[1], "MPI_Send", now, now + 1):
            job.ranks[1].mpi_send(now, 0, job.world, 3, 64)

    def receive(now: int) -> None:
        rank.mpi_irecv(now, 1, job.world, 3, 64, 7)

    for name in ("File_iwrite_all", "Wait", "File_iread", "Test", "Test"):
        call(name)
    call("Irecv", post)
    call("Test")
    call("Test", receive)

    call("Irecv", post)
    call("File_iwrite")
    call("Test")
    call("Test", lambda now: raw.EvtWriter_IoOperationComplete(rank.handle, None, now, 0, 8, 1))
    call("Wait", receive)

    call("Irecv", post)
    for name in ("File_iwrite", "Irecv", "Test", "Iprobe"):
        call(name)
    call("Test", receive)
    call("Wait")
    call("Wait")

    call("Irecv", post)
    call("File_iwrite")
    call("Test")
    call("Test", lambda now: raw.EvtWriter_IoOperationComplete(rank.handle, None, now, 0, 8, 1))
    call("Test")
    call("Wait", receive)


def mixed(job: Job) -> None:
    rank, peer = job.ranks
    for now, size, is_recorded in ((0, 8, False), (1000, 8, True), (2000, 1 << 20, True)):
        with job.visit(peer, "MPI_Send", now, now + 1):
            peer.mpi_send(now, 0, job.world, 3, size)
        with job.visit(rank, "MPI_Irecv", now, now + 1):
            rank.mpi_irecv_request(now, 7)
        with job.visit(rank, "MPI_File_iwrite", now + 1, now + 2):
            pass
        with job.visit(rank, "MPI_Waitall", now + 2, now + 900):
            rank.mpi_irecv(now + 900, 1, job.world, 3, size, 7)
            if is_recorded:
                raw.EvtWriter_IoOperationComplete(rank.handle, None, now + 900, 0, 8, 1)


def deep(job: Job) -> None:
    rank = job.ranks[0]
    with ExitStack() as stack:
        for level in range(130):
            stack.enter_context(job.visit(rank, f"level{level}".rjust(200, "x"), level, 200))
    for now in (200, 201):
        with job.visit(rank, "y" * 200 + str(now), now, now + 1):
            pass


def tree(job: Job) -> None:
    rank, now = job.ranks[0], 0
    for leaf in range(256):
        turns = ["left"] * 8 + [("left", "right")[leaf >> bit & 1] for bit in range(8)]
        with ExitStack() as stack:
            for name in [*(name for turn in turns for name in (turn, "visit")), "halo"]:
                now += 1
                stack.enter_context(job.visit(rank, name.rjust(150, "x"), now, 40 * leaf + 39))
        now = 40 * leaf + 40


def gpu(job: Job) -> None:
    """Rank 0's kernel takes 8 ms beside 10 of work. Rank 1's takes 9 beside 6, or 59 in step 10."""
    accelerator = {"location_group_type": otf2.LocationGroupType.ACCELERATOR}
    made_by = {"creating_location_group": job.processes[1]}
    node = job.processes[1].system_tree_parent
    groups = [
        job.processes[0],
        job.defs.location_group("GPU", system_tree_parent=node, **accelerator, **made_by),
    ]
    kind = otf2.LocationType.ACCELERATOR_STREAM
    streams = [job.defs.location("CUDA[0:7]", type=kind, group=group) for group in groups]
    devices, now = [job.trace.event_writer_from_location(stream) for stream in streams], 0
    for step in range(1, 21):
        kernels = [8000, 59000 if step == 10 else 9000]
        end = now + 10 + max(10000, *kernels) + 10
        for host, device, kernel, work in zip(
            job.ranks, devices, kernels, [10000, 6000], strict=True
        ):
            with job.visit(device, "stencil", now + 10, now + 10 + kernel):
                pass
            with job.visit(host, "step", now, end):
                worked, synced = now + 10 + work, now + 15 + max(work, kernel)
                calls = [("cuLaunchKernel", now, now + 10), ("host_work", now + 10, worked)]
                for name, start, stop in [*calls, ("cuCtxSynchronize", worked, synced)]:
                    with job.visit(host, name, start, stop):
                        pass
                with job.visit(host, "MPI_Allreduce", synced, end):
                    host.mpi_collective_begin(synced)
                    host.mpi_collective_end(
                        end, otf2.CollectiveOp.ALLREDUCE, job.world, NO_ROOT, 8, 8
                    )
        now = end


def plain(job: Job) -> None:
    for rank in job.ranks:
        with job.visit(rank, "work", 0, 10):
            pass
    with job.visit(job.ranks[0], "MPI_Send", 10, 11):
        job.ranks[0].mpi_send(10, 1, job.world, 0, 8)
    with job.visit(job.ranks[1], "MPI_Recv", 10, 12):
        job.ranks[1].mpi_recv(12, 0, job.world, 0, 8)


def main() -> None:
    archives = ((odd, 4), (eight, 3), (long, 2), (gaps, 2), (tau, 1), (race, 2))
    archives += ((overtaken, 2), (polling, 2), (files, 2), (deep, 1), (mixed, 2), (tree, 1))
    archives += ((gpu, 2), (plain, 2))
    write, ranks = next(one for one in archives if one[0].__name__ == sys.argv[1])
    with otf2.writer.open(sys.argv[2], archive_name="job", timer_resolution=10**6) as trace:
        write(Job(trace, ranks))


if __name__ == "__main__":
    main()
