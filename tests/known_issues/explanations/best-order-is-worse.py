"""Large all-to-alls run in columns, each of which has a node. `order=best` breaks them up."""

from kit import MS, US, Job, ask, conclude, network


def host(rank):
    return f"n{rank % 8}"


link = network(host, 10 * US, 1.0)


def transpose(rank, region, comm, members, size):
    rank.compute("fft", MS)
    ns = max(sum(link(a, b, size) for b in members if b != a) for a in members)
    yield from rank.collective("alltoall", region, ns, size, comm, len(members))


def pencils(rank):
    row, column = divmod(rank.number, 8)
    for step in rank.steps(20):
        yield from transpose(rank, "to_y", 100 + column, range(column, 64, 8), 100_000)
        yield from transpose(rank, "to_x", 1 + row, range(8 * row, 8 * row + 8), 5_000)
        rank.compute("fluxes", 100 * US)
        yield from rank.halo(rank.torus(8), 20_000 if step % 2 else 2_000)


job = Job(64, pencils, host, link)
best_ns = ask(job.rows, "run", "--place", "order=best")["total_ns"]
conclude(best_ns < 1.01 * job.total_ns, f"at most the recorded {job.total_ns} ns", best_ns)
