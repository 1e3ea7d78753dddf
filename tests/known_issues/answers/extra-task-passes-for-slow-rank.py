"""A farm deals 17 equal tasks to 8 workers in each of 4 rounds.

The worker that gets the odd task is called slow. The control deals 16.
"""

import heapq

import kit
from kit import MS


def farm(workers, rounds, tasks):
    now, rows = [0] * (workers + 1), []

    def event(step, rank, op, end, peer=""):
        rest = {"compute": ",,,", "barrier": ",,0,0"}.get(op, f"{peer},0,0,8")
        region = "task" if op == "compute" and rank else "deal"
        rows.append(f"{rank},{rank},{step},{op},{region},{now[rank]},{end},{rest},\n")
        now[rank] = end

    for step in range(rounds):
        free, left = sorted((now[it], it) for it in range(1, workers + 1)), tasks
        while free:
            at, rank = heapq.heappop(free)
            event(step, rank, "send", at + 300, 0)
            event(step, 0, "recv", max(now[0], at + 1000) + 300, rank)
            event(step, 0, "compute", now[0] + 2000)
            event(step, rank, "recv", now[0] + 1300, 0)
            event(step, 0, "send", now[0] + 300, rank)
            if left:
                left -= 1
                event(step, rank, "compute", now[rank] + 10 * MS)
                heapq.heappush(free, (now[rank], rank))
        end = max(now) + 5000
        for rank in range(workers + 1):
            event(step, rank, "barrier", end)
    return rows


def check(home, control):
    home.table("t", farm(8, 4, 16 if control else 17))
    found = home.json("diagnose", "t")["findings"]
    slow = [it["text"] for it in found if it["kind"] == "slow"]
    return not slow, bool(slow), "no slow worker", slow


kit.main(check)
