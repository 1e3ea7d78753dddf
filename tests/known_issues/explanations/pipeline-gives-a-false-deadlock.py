"""`--merge` claims a deadlock where a producer waits for its sends only at the step's end."""

from kit import MS, Job, command, conclude, packed, store


def program(rank):
    for _ in rank.steps(10):
        for request in range(4):
            rank.compute("work", rank.draws.choice([1, 1, 2, 20]) * MS)
            if rank.number == 0:
                rank.send("halo", 1, 8, request)
            else:
                yield from rank.receive("halo", 0, 8)
        if rank.number == 0:
            rank.add("wait", "halo", rank.now + 300, ",,,,0 1 2 3")
        yield from rank.collective("allreduce", "sum", 6_000, 8)


done = command("run", store(Job(2, program, packed(1)).rows), "--merge", "region=halo,every=2")
assert done.returncode == 0 or "deadlock" in done.stderr, done.stderr
conclude(done.returncode == 0, "a prediction", done.stderr.strip() or "one")
