"""Two machines give nearly the same rows, and a placement's range holds for only one of them.

Each rank of a ring has one neighbour on its node, and one wait ends both messages. One takes 24 us,
and the other 2 us. If the slow one is that on the node, dealing the ranks in turn gains 17%.
"""

import random
from collections.abc import Callable

from kit import HEADER, ask, conclude

RANKS, BYTES, SLOW_NS, QUICK_NS = 16, 8_000, 24_500, 2_300


def execute(node_of: Callable[[int], int], flights_ns: tuple[int, int]) -> tuple[int, list[str]]:
    """The job's length and rows. The flights are those on a node, and between nodes."""
    draws, now, rows = random.Random(1), [0] * RANKS, [HEADER]

    def add(rank: int, step: int, call: str, ns: int, message: str) -> None:
        rows.append(
            f"{rank},{node_of(rank)},{step},{call},{now[rank]},{now[rank] + ns},{message}\n"
        )
        now[rank] += ns

    for step in range(120):
        arrived = [0] * RANKS
        for rank in range(RANKS):
            add(rank, step, "compute,work", int(draws.gauss(100_000, 500)), ",,,,")
            peers = [(rank + 1) % RANKS, (rank - 1) % RANKS]
            for request, peer in enumerate(peers):
                add(rank, step, "irecv,halo", 100, f"{peer},0,0,{BYTES},{request}")
            for request, peer in enumerate(peers, 2):
                flight_ns = flights_ns[node_of(peer) != node_of(rank)]
                arrived[peer] = max(arrived[peer], now[rank] + flight_ns)
                add(rank, step, "isend,halo", 200, f"{peer},0,0,{BYTES},{request}")
        for rank in range(RANKS):
            add(rank, step, "wait,halo", max(arrived[rank] - now[rank], 0) + 200, ",,,,0 1 2 3")
        end_ns = max(now) + 3_000
        for rank in range(RANKS):
            add(rank, step, "allreduce,sum", end_ns - now[rank], ",,0,8,")
    return max(now), rows


for flights_ns in [(QUICK_NS, SLOW_NS), (SLOW_NS, QUICK_NS)]:
    _, table = execute(lambda rank: rank // 2, flights_ns)
    true_ns, _ = execute(lambda rank: rank % 8, flights_ns)
    low, high = ask(table, "run", "--place", "order=cyclic")["range"]["total_ns"]
    if not (holds := 0.99 * low <= true_ns <= 1.01 * high):
        break
conclude(holds, f"a range that holds {true_ns} ns for flights of {flights_ns}", f"{low} to {high}")
