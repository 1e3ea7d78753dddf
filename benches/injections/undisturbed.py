"""Records real MPI programs with no fault, for benches/planted.py to plant faults in.

    undisturbed.py RIPPLECAST FOLDER FIRST_CORE..LAST_CORE [NAME...]

Each leaves a spool in FOLDER/NAME, with one rank pinned to each core, and runs for a few seconds.
Needs what inject.py does, and Debian's cp2k, meep-openmpi, openfoam and openfoam-examples.
"""

from __future__ import annotations

import os
import shutil
import subprocess
import sys
import tempfile
from pathlib import Path

from inject import HERE, LAUNCHER, PROGRAMS, inclusive, prepare

CAVITY = "/usr/share/doc/openfoam-examples/examples/incompressible/icoFoam/cavity/cavity"
VARIABLES = {
    "OMP_NUM_THREADS": "1",
    "OPENBLAS_NUM_THREADS": "1",
    "WM_PROJECT_DIR": "/usr/share/openfoam",
    "LD_LIBRARY_PATH": "/usr/lib/openmpi-system",
}
COMMANDS = {
    "cp2k": f"cp2k.popt -i {HERE}/water.cp2k",
    "espresso": PROGRAMS["Quantum ESPRESSO"],
    "gromacs": PROGRAMS["GROMACS"],
    "lammps": PROGRAMS["LAMMPS"],
    "meep": f"meep {HERE}/guide.meep",
    "nwchem": PROGRAMS["NWChem"],
    "openfoam": "icoFoam -parallel",
    "openfoam-large": "icoFoam -parallel",
    "petsc": PROGRAMS["PETSc"],
}
# The cells along each side of the cavity, and the steps.
CAVITIES = {"openfoam": (180, 40), "openfoam-large": (120, 4000)}


def shell(line: str, work: Path) -> None:
    subprocess.run(
        line, shell=True, cwd=work, env=os.environ | VARIABLES, check=True, stdout=subprocess.PIPE
    )


def prepare_cavity(work: Path, cells: int, steps: int, ranks: int) -> None:
    step_s = 0.08 / cells
    settings = f"deltaT {step_s}; endTime {steps * step_s}; writeInterval {2 * steps};"
    header = "FoamFile { version 2.0; format ascii; class dictionary; object decomposeParDict; }"
    split = f"method simple; coeffs {{ n ({ranks // 2} 2 1); }}"
    shell(f"cp -r {CAVITY}/* . && echo '{settings}' >> system/controlDict", work)
    (work / "system/decomposeParDict").write_text(f"{header} numberOfSubdomains {ranks}; {split}")
    shell(f"sed -i 's/(20 20 1)/({cells} {cells} 1)/' system/blockMeshDict", work)
    shell("blockMesh && decomposePar", work)


def record(ripplecast: str, name: str, work: Path, spool: Path, cores: range) -> None:
    work.mkdir()
    shutil.rmtree(spool, ignore_errors=True)
    if name in CAVITIES:
        prepare_cavity(work, *CAVITIES[name], len(cores))
    pin = f'exec taskset -c $(({cores.start} + $OMPI_COMM_WORLD_RANK)) "$@"'
    words = [ripplecast, "record", "--name", name, "--offline", "--spool", str(spool), "--"]
    words += [*LAUNCHER.split(), "-n", str(len(cores)), "sh", "-c", pin, "sh"]
    with spool.with_suffix(".log").open("w") as log:
        words += COMMANDS[name].split()
        variables = os.environ | VARIABLES
        subprocess.run(words, cwd=work, env=variables, stdout=log, stderr=log, check=True)
    for library in spool.glob("*.so"):
        library.unlink()


def main() -> None:
    if len(sys.argv) < 4 or not set(sys.argv[4:]) <= set(COMMANDS):
        sys.exit(f"{__doc__}The names are {', '.join(COMMANDS)}.")
    ripplecast, folder = str(Path(sys.argv[1]).resolve()), Path(sys.argv[2]).resolve()
    folder.mkdir(parents=True, exist_ok=True)
    with tempfile.TemporaryDirectory() as scratch:
        prepare(Path(scratch))
        for name in sys.argv[4:] or COMMANDS:
            record(ripplecast, name, Path(scratch) / name, folder / name, inclusive(sys.argv[3]))
            print(name, flush=True)


if __name__ == "__main__":
    main()
