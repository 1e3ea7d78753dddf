"""Behind one MPI_Waitall for four neighbours, `diff` does not name a switch that costs 29%."""

from kit import Job, answer, conclude, halos, packed, slow_switch, store, topology

program = halos(lambda rank: rank.torus(8))
sound = store(Job(64, program, packed(4)).rows, *topology(4))
sick = store(Job(64, program, packed(4), slow_switch, seed=2).rows, *topology(4))
findings = answer("diff", sound, sick)["findings"]
is_named = any(finding.get("switch") == "s1" for finding in findings)
conclude(is_named, "the switch s1", [finding["text"] for finding in findings])
