"""A slowdown has no price of its own in a job whose pace wanders by as much: they share a finding.

The job is 40% slower in five spells of its own accord, and a fault adds 30% to steps 300..339.
"""

from collections.abc import Iterator

from kit import HEADER, ask, conclude

MS = 1_000_000
SPELLS = [range(20, 50), range(90, 115), range(160, 200), range(230, 255), range(360, 385)]


def rows() -> Iterator[str]:
    yield HEADER
    for rank in range(4):
        now = 0
        for step in range(400):
            end = now + (10 + 4 * any(step in it for it in SPELLS) + 3 * (300 <= step < 340)) * MS
            yield f"{rank},0,{step},compute,work,{now},{end},,,,,\n"
            now = end + 5_000
            yield f"{rank},0,{step},allreduce,sum,{end},{now},,,0,8,\n"


gains = [it["gain_ns"] // MS for it in ask(rows(), "diagnose")["findings"]]
conclude(any(90 <= ms <= 150 for ms in gains), "a gain within 25% of 120 ms", gains)
