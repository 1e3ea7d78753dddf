"""A job script that removes both of the host's copies of the recorder runs unrecorded."""

import os
import subprocess
from pathlib import Path

import kit

PROGRAM = "#include <mpi.h>\nint main() { MPI_Init(0, 0); return MPI_Finalize(); }\n"


def check() -> tuple[bool, str, str]:
    Path("job.c").write_text(PROGRAM)
    kit.shell("mpicc.mpich job.c -o job")
    prolog = [kit.BINARY, "slurm", "prolog", "--spools", "spools"]
    lines = subprocess.check_output(prolog, text=True).splitlines()
    exported = dict(line.removeprefix("export ").split("=", 1) for line in lines)
    for library in map(Path, exported["LD_PRELOAD"].split(":")):
        if not kit.CONTROL and "spools" not in library.parts:
            library.unlink()
    subprocess.run(["mpirun.mpich", "-n", "1", "./job"], env=os.environ | exported, check=True)
    files = kit.until(lambda: list(Path("spools").rglob("*.spool")), 5)
    return bool(files), "a recorded rank", f"{len(files)} of them"


kit.main(check)
