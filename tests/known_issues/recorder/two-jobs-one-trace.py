"""One `record` starts two jobs of one size together, and neither can be imported.

MPICH's proxy runs under another name, and so stands for a launcher that the recorder does not know.
The control starts them in turn.
"""

import re
import shutil
from pathlib import Path

import kit

DEPENDS_ON_TIMING = True
SOURCE = r"""
#include <mpi.h>
#include <unistd.h>
int main(void) {
    MPI_Init(0, 0);
    for (int step = 0; step < 10; step++) {
        MPI_Pcontrol(7001);
        usleep(50000);
        MPI_Barrier(MPI_COMM_WORLD);
    }
    return MPI_Finalize();
}
"""


def check():
    shutil.copy(shutil.which(kit.LAUNCHERS["mpich"]), "launcher")
    proxy = Path("hydra_pmi_proxy")
    proxy.write_text(f'#!/bin/bash\nexec -a other {shutil.which(proxy.name)} "$@"\n')
    proxy.chmod(0o755)
    job = " ".join([str(Path("launcher").resolve()), *kit.job("mpich", 2, SOURCE)[1:]])
    both = f"{job} {';' if kit.CONTROL else '&'} {job}; wait"
    done = kit.tool("record", "--name", "t", "--spool", "spool", "--", "sh", "-c", both)
    imports = re.findall(r"ripplecast (import [^;\n]*)", done.stderr)
    traces = sum(kit.tool(*it.split()).returncode == 0 for it in imports)
    assert traces == 2 or "cannot be told apart" in done.stderr, done.stderr
    return traces == 2, "two recordings that import", traces


kit.main(check)
