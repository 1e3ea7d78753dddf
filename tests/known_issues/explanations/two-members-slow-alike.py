"""Both members of an ensemble slow down alike, and the answer names the node of one.

The control has three members.
"""

import sys

import kit

MS = 1_000_000
MEMBERS = 3 if "--control" in sys.argv else 2


def rows():
    yield kit.HEADER
    for rank in range(4 * MEMBERS):
        member, end = rank // 4, 0
        for step in range(1, 61):
            start, end = end, end + (15 if step > 30 else 10) * MS + 1000 * member
            yield f"{rank},{member},{step},compute,work,{start},{end - 5000},,,,,\n"
            yield f"{rank},{member},{step},allreduce,sum,{end - 5000},{end},,,{1 + member},8,\n"


found = kit.ask(rows(), "diagnose")
ranks = [len(finding["ranks"]) for finding in found["findings"]]
kit.conclude(ranks == [4 * MEMBERS], "one slowdown of all ranks", found["answer"])
