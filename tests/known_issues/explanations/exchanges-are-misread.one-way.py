"""`--overlap` takes a one-way halo that unpacks outside the selected region for a consumer.

One rank waits for two messages a step, and unpacks the first before it waits for the second.
The same job with the unpacking in `halo` has one exchange a step.
"""

from kit import MS, US, Job, ask, conclude, packed


def job(unpacking):
    def program(rank):
        for _ in rank.steps(40):
            rank.compute("work", rank.draws.choice([1, 1, 2, 6]) * MS)
            if rank.number > 0:
                rank.send("halo", 0, 8)
            else:
                for peer in (1, 2):
                    rank.add("irecv", "halo", rank.now + 200, f"{peer},0,0,8,{peer}")
                for peer in (1, 2):
                    end = yield from rank.await_messages([peer])
                    rank.add("wait", "halo", end, f",,,,{peer}")
                    rank.compute(unpacking, 30 * US)
            rank.compute("work", (6 if rank.number == 0 else 1) * MS)
            yield from rank.collective("allreduce", "sum", 6 * US, 8)

    return Job(3, program, packed(1))


right, got = (
    ask(job(unpacking).rows, "run", "--overlap", "region=halo")["total_ns"]
    for unpacking in ("halo", "unpack")
)
conclude(abs(got - right) < right / 100, f"{right / MS:.0f} ms", f"{got / MS:.0f} ms")
