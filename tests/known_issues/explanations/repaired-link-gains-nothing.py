"""If one node of three has slow links, mending them gains nothing, in a range of no width.

Each node has four ranks, which swap 400 kB with the other nodes. A byte takes 0.1 ns between
nodes 0 and 2, and 1 ns to or from node 1. Every call waits for node 1.
"""

from collections.abc import Iterator

from kit import HEADER, ask, conclude

US, MS = 1_000, 1_000_000
RANKS, STEPS, BYTES = 12, 30, 400_000
SOUND_NS, SLOW_NS = 2 * US + BYTES // 10, 2 * US + BYTES
STEP_NS = 2 * MS + SLOW_NS + 20 * US


def rows() -> Iterator[str]:
    yield HEADER
    for rank in range(RANKS):
        peers = [(rank + 4) % RANKS, (rank + 8) % RANKS]
        for step in range(STEPS):
            place, sent = f"{rank},n{rank // 4},{step}", step * STEP_NS + 2 * MS
            yield f"{place},compute,work,{step * STEP_NS},{sent},,,,,\n"
            for request, op in enumerate(["irecv", "irecv", "isend", "isend"]):
                peer = peers[request % 2]
                yield f"{place},{op},halo,{sent},{sent},{peer},0,0,{BYTES},{request}\n"
            yield f"{place},wait,halo,{sent},{sent + SLOW_NS},,,,,0 1 2 3\n"
            yield f"{place},allreduce,sum,{sent + SLOW_NS},{(step + 1) * STEP_NS},,,0,8,\n"


run = ask(rows(), "run", "--network", "node=n1,bandwidth=1000%")
least_ns = run["range"]["total_ns"][0] if run.get("range") else run["total_ns"]
gain_ns, true_ns = STEPS * STEP_NS - least_ns, STEPS * (SLOW_NS - SOUND_NS)
conclude(
    20 * gain_ns >= 19 * true_ns,
    f"a figure or a range that gains {true_ns // US} us",
    f"{gain_ns // US} us at most",
)
