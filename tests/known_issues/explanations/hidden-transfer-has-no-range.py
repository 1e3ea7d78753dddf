"""The range of quicker work leaves out the latency of a small message that the work hid.

Two ranks on two nodes swap 8 bytes behind 300 us of work, and make no other call.
Any latency up to 300 us gives these rows. With 200 us, a tenth of the work gains 100 us a step.
"""

from collections.abc import Iterator

from kit import HEADER, ask, conclude

US = 1_000
STEPS, WORK_NS, LATENCY_NS = 100, 300 * US, 200 * US


def rows() -> Iterator[str]:
    yield HEADER
    for rank in range(2):
        for step in range(STEPS):
            place, start = f"{rank},n{rank},{step}", step * (WORK_NS + US)
            for request, op in enumerate(["irecv", "isend"]):
                yield f"{place},{op},halo,{start},{start},{1 - rank},0,0,8,{request}\n"
            yield f"{place},compute,work,{start},{start + WORK_NS},,,,,\n"
            yield f"{place},wait,halo,{start + WORK_NS},{start + WORK_NS + US},,,,,0 1\n"


run = ask(rows(), "run", "--slow-compute", "region=work,by=-90%")
most_ns = run["range"]["total_ns"][1] if run.get("range") else run["total_ns"]
conclude(
    most_ns >= STEPS * LATENCY_NS,
    f"a range that reaches {STEPS * LATENCY_NS // US} us",
    f"{most_ns // US} us at most",
)
