"""With two slow switches at once, `diff` names neither."""

from kit import US, Job, answer, conclude, halos, network, packed, store, topology


def two_slow_switches(source, target, size):
    is_slow = {1, 2} & {source // 16, target // 16}
    return network(packed(4), (302 if is_slow else 2) * US)(source, target, size)


program = halos(lambda rank: rank.torus(8))
sound = store(Job(64, program, packed(4)).rows, *topology(4))
sick = store(Job(64, program, packed(4), two_slow_switches, seed=2).rows, *topology(4))
findings = answer("diff", sound, sick)["findings"]
is_named = any(finding.get("switch") in ("s1", "s2") for finding in findings)
conclude(is_named, "the switch s1 or s2", [finding["text"] for finding in findings])
