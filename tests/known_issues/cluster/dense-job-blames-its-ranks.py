"""A sound job makes many calls with no idle core for its agents, and its ranks get faults."""

import os
from pathlib import Path

import kit

DEPENDS_ON_TIMING = True
SOURCE = """#include <mpi.h>
int main(int argc, char **argv) {
    int rank;
    double in[100], out[100] = {0}, sum;
    MPI_Request requests[2];
    MPI_Init(&argc, &argv);
    MPI_Comm_rank(MPI_COMM_WORLD, &rank);
    for (int step = 0; step < 5000; step++) {
        MPI_Pcontrol(7001);
        for (int turn = 0; turn < 20; turn++) {
            for (volatile int work = 0; work < (turn ? 1000 : 20000); work++) {}
            MPI_Irecv(in, 100, MPI_DOUBLE, 1 - rank, 0, MPI_COMM_WORLD, requests);
            MPI_Isend(out, 100, MPI_DOUBLE, 1 - rank, 0, MPI_COMM_WORLD, requests + 1);
            MPI_Waitall(2, requests, MPI_STATUSES_IGNORE);
            MPI_Allreduce(in, &sum, 1, MPI_DOUBLE, MPI_SUM, MPI_COMM_WORLD);
        }
    }
    return MPI_Finalize();
}
"""


def check():
    Path("job.c").write_text(SOURCE)
    kit.shell("mpicc.openmpi -O2 job.c -o job")
    cores = sorted(os.sched_getaffinity(0))[-2:]
    os.sched_setaffinity(0, cores)
    ranks = " : ".join(f"-n 1 taskset -c {core} ./job" for core in cores)
    launch = f"mpirun.openmpi --allow-run-as-root --oversubscribe --bind-to none {ranks}"
    shares = []
    for name in "abc":
        kit.cli(f"record --name {name} -- {launch}").must()
        findings = kit.cli(f"diagnose {name}").must()["findings"]
        faults = [it for it in findings if it["kind"] in ("stall", "recurring", "slow")]
        total_ns = kit.cli(f"traces {name}").must()["total_ns"]
        shares.append(round(sum(it["gain_ns"] for it in faults) / total_ns, 3))
    return min(shares) < 0.02, "under 2% put on the ranks in the best of three", shares


kit.main(check)
