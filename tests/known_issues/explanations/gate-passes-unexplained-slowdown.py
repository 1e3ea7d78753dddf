"""One baseline of eleven took three times as long, and lets a slowdown of 50% pass the gate."""

from kit import MS, US, Job, command, conclude, packed, store


def recorded(pace, seed, *flags):
    def program(rank):
        for _ in rank.steps(20):
            rank.compute("work", pace * 10 * MS)
            yield from rank.collective("allreduce", "sum", 5 * US, 8)

    return store(Job(4, program, packed(2), seed=seed).rows, *flags)


for seed in range(11):
    recorded(3 if seed == 5 else 1 + seed / 1000, seed, "--label", "branch=main")
done = command("diff", "--baseline", "branch=main", recorded(1.5, 11), "--max-slowdown", "3%")
assert "11 recordings" in done.stdout + done.stderr, done.stdout + done.stderr
conclude(done.returncode != 0, "a gate that does not pass", f"status {done.returncode}")
