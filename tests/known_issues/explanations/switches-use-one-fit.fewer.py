"""Messages between switches take five times as long, and placing all under one gains nothing."""

from kit import US, Job, Rank, ask, conclude_on_gain, halos, network, packed, topology, write

RANKS, NODES_PER_SWITCH = 64, 20


def spread(rank):
    return f"n{rank // 16 * NODES_PER_SWITCH + rank // 4 % 4}"


def flight(source, target, size):
    is_far = source // 16 != target // 16
    return (network(spread, 10 * US, 0.5) if is_far else network(spread))(source, target, size)


far, near = Job(RANKS, halos(Rank.ring), spread, flight), Job(RANKS, halos(Rank.ring), packed(4))
hosts = write("hosts", (f"{near.host(rank)}\n" for rank in range(RANKS)))
run = ask(far.rows, "run", "--place", f"file={hosts}", importing=topology(NODES_PER_SWITCH))
conclude_on_gain(far, near, run["total_ns"])
