"""A rank shares one core with its agent, and only polls, 1,000 times in each 16 ms.

The time that the agent takes is in no `flush`, so it counts as the rank's. The control makes
barriers, after which the rank hands its core over.
"""

import csv
import os
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress
from pathlib import Path

import kit

DEPENDS_ON_TIMING = True
SOURCE = r"""
#include <mpi.h>
#include <stdlib.h>
int main(int argc, char **argv) {
    MPI_Init(0, 0);
    double pause = 16e-6;
    int found, polls = atoi(argv[1]);
    for (double end = MPI_Wtime() + 15; MPI_Wtime() < end;) {
        for (double next = MPI_Wtime() + pause; MPI_Wtime() < next;) {}
        if (polls) MPI_Iprobe(0, 0, MPI_COMM_WORLD, &found, MPI_STATUS_IGNORE);
        else MPI_Barrier(MPI_COMM_WORLD);
    }
    return MPI_Finalize();
}
"""


def agent_ms():
    """The processor time so far of the agent that works in this script's folder."""
    for process in Path("/proc").glob("[0-9]*"):
        with suppress(OSError):
            is_agent = b"record-agent" in (process / "cmdline").read_bytes()
            if is_agent and os.getcwd().encode() in (process / "environ").read_bytes():
                ticks = (process / "stat").read_text().rpartition(")")[2].split()[11:13]
                return sum(map(int, ticks)) * 1000 // os.sysconf("SC_CLK_TCK")
    return 0


def check():
    core = max(os.sched_getaffinity(0))
    job = ["taskset", "-c", core, *kit.job("mpich", 1, SOURCE), int(not kit.CONTROL)]
    taken = 0
    with ThreadPoolExecutor() as pool:
        recording = pool.submit(kit.must, "record", "--name", "t", "--", *job)
        while not recording.done():
            taken = max(taken, agent_ms())
            time.sleep(0.05)
        recording.result()
    assert taken >= 30, f"the agent took only {taken} ms"
    rows = csv.DictReader(kit.must("export", "t", "--output", "-").splitlines())
    told = sum(int(it["end_ns"]) - int(it["start_ns"]) for it in rows if it["op"] == "flush") / 1e6
    return told > taken / 4, f"most of the agent's {taken} ms as the tracer's", f"{told:.0f} ms"


kit.main(check)
