"""In a healthy job, `why` names 16 ranks as slow, though their work hardly bears on any step."""

from kit import answer, conclude

ARGUMENTS = "generate solver --name job --ranks 256 --steps 20 --seed 2"

answer(*ARGUMENTS.split())
why = answer("why", "job", "--step", "7")
if (why["doubt"] or {}).get("kind") != "rank":
    conclude(True, "no harmless ranks", why["answer"])
first, last = why["doubt"]["ranks"][0]
halved = answer("run", "job", "--slow-compute", f"rank={first}..{last},by=-50%")
gain_ns = answer("run", "job")["total_ns"] - halved["total_ns"]
conclude(
    gain_ns >= why["least_gain_ns"],
    "no harmless ranks",
    f"ranks {first}..{last}, whose halving gains {gain_ns} ns in the whole job",
)
