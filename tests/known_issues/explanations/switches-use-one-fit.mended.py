"""Messages through one switch take 300 us longer, and taking those 300 us away gains nothing."""

from kit import Job, Rank, ask, conclude_on_gain, halos, packed, slow_switch, topology

sick, sound = (Job(64, halos(Rank.ring), packed(4), link) for link in (slow_switch, None))
run = ask(sick.rows, "run", "--network", "switch=s1,latency=-300us", importing=topology(4))
conclude_on_gain(sick, sound, run["total_ns"])
