"""One recording is of an ocean and an air model, and the other of the ocean and an ice model."""

from kit import MS, command, conclude, coupled, store


def recorded(split, second, ms):
    def work(model, _place, count, _step):
        return [("*/work", [160, ms][model] * MS / count)]

    return store(coupled(split, work, ("ocean", second)).rows)


done = command("layout", recorded([8, 8], "air", 160), recorded([16, 16], "ice", 30), "--ranks=32")
holds = done.returncode == 1 or "ice" in done.stdout.split()
assert holds or done.returncode == 0, done.stderr
conclude(holds, "a refusal, or a word of the ice", repr(done.stdout[:150]))
