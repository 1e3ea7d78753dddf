"""A collective in an attribute's callback is not in the trace."""

from pathlib import Path

import kit

SOURCE = Path(__file__).resolve().parents[3] / "crates/cli/tests/cli/record/programs/attribute.c"


def check() -> tuple[bool, str, str]:
    free = "MPI_Comm_free(&comm);"
    first = "MPI_Comm_delete_attr(comm, key);" * kit.CONTROL
    Path("job.c").write_text(SOURCE.read_text().replace(free, first + free))
    kit.shell("mpicc.mpich job.c -o job")
    kit.cli("record --name t -- mpirun.mpich -n 2 ./job yes").must()
    kit.cli("export t -o t.csv").must()
    count = Path("t.csv").read_text().count(",allreduce,")
    return count == 2, "an allreduce on both ranks", f"{count} of them"


kit.main(check)
