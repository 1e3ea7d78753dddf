"""A collective in the callback that copies an attribute is not in the trace."""

from pathlib import Path

import kit

SOURCE = Path(__file__).resolve().parents[3] / "crates/cli/tests/cli/record/programs/attribute.c"


def check() -> tuple[bool, str, str]:
    indirect = "MPI_Comm_dup(with(copy, MPI_COMM_NULL_DELETE_FN), &comm);"
    call = "copy(0, 0, 0, 0, 0, &argc);" if kit.CONTROL else indirect
    Path("job.c").write_text(SOURCE.read_text().replace(indirect, call))
    kit.shell("mpicc.mpich -w job.c -o job")
    kit.cli("record --name t -- mpirun.mpich -n 2 ./job copy").must()
    kit.cli("export t -o t.csv").must()
    count = Path("t.csv").read_text().count(",barrier,copy,")
    return count == 2, "its barrier on both ranks", f"{count} of them"


kit.main(check)
