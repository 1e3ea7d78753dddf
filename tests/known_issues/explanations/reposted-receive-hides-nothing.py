"""`--overlap` gains nothing where a rank posts its next receive right after its wait."""

from kit import MS, Job, ask, conclude_on_gain, packed


def ring(overlaps):
    def program(rank):
        right, left = rank.ring()

        def post():
            rank.add("irecv", "halo", rank.now + 200, f"{left},0,0,8,0")

        def wait():
            rank.add("wait", "halo", (yield from rank.await_messages([left])), ",,,,0")

        post()
        for step in rank.steps(40):
            rank.compute("work", rank.draws.choice([1, 1, 2, 20]) * MS)
            if overlaps and step > 1:
                yield from wait()
                post()
            rank.send("halo", right, 8)
            if not overlaps or step == 40:
                yield from wait()
            if not overlaps and step < 40:
                post()

    return Job(4, program, packed(1))


recorded = ring(False)
run = ask(recorded.rows, "run", "--overlap", "region=halo")
conclude_on_gain(recorded, ring(True), run["total_ns"])
