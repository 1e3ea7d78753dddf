"""In a Paraver trace, `--slow-io` does not slow a write that tests found unfinished.

Each step has 90 ms of work, and then a write. Its tests fail through 10 ms of further work, and
the wait after them takes no time. So the write took 9.9 to 10 ms.
"""

from collections.abc import Iterator

from kit import ask_about, conclude

US, MS = 1_000, 1_000_000
STEPS, STEP_NS, TESTS = 10, 100 * MS + 2 * US, 99
NAMES = ["MPI_File_iwrite", "MPI_Test", "MPI_Wait", "MPI_Allreduce"]
MPI_CALL = 50000001
SUM_SIZES = ":50100001:8:50100002:8:50100004:1"


def call(name: str, start_ns: int) -> Iterator[str]:
    entry = f"{NAMES.index(name) + 1}{SUM_SIZES if name == 'MPI_Allreduce' else ''}"
    for time_ns, value in ((start_ns, entry), (start_ns + US, "0")):
        yield from (f"2:1:1:{task}:1:{time_ns}:{MPI_CALL}:{value}\n" for task in (1, 2))


def records() -> Iterator[str]:
    yield f"#Paraver (1/1/2027 at 1:00):{STEPS * STEP_NS}_ns:1(2):1:2(1:1,1:1),1\nc:1:1:2:1:2\n"
    for step in range(STEPS):
        posted_ns = step * STEP_NS + 90 * MS
        yield from call("MPI_File_iwrite", posted_ns)
        for test in range(1, TESTS + 1):
            yield from call("MPI_Test", posted_ns + test * 100 * US)
        yield from call("MPI_Wait", posted_ns + 10 * MS)
        yield from call("MPI_Allreduce", posted_ns + 10 * MS + US)


labels = [f"EVENT_TYPE\n9 {MPI_CALL} MPI\nVALUES\n"]
labels += [f"{value} {name}\n" for value, name in enumerate(NAMES, 1)]
run = ask_about({"job.prv": records(), "job.pcf": labels}, "run", "--slow-io", "by=100%")
most_ns = run["range"]["total_ns"][1] if run.get("range") else run["total_ns"]
added_ms = (most_ns - (STEPS * STEP_NS - 90 * MS)) // MS  # The trace starts at its first call.
conclude(added_ms >= 97, "a figure or a range that adds 98 ms", f"{added_ms} ms at most")
