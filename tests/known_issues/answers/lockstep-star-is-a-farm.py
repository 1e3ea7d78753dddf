"""Rank 0 sums by messages in every step, and all wait for a stall of 300 ms.

Most ranks send it twice a step, and rank 1 once. In the control that sends twice too.
"""

import kit
from kit import MS


def rows(control):
    now = [0] * 8

    def event(rank, op, end, peer=None):
        start, now[rank] = now[rank], end
        rest = ",,," if peer is None else f"{peer},0,0,8"
        return (
            f"{rank},{rank},{step},{op},{'work' if peer is None else 'sum'},{start},{end},{rest},\n"
        )

    def message(sender, receiver):
        yield event(receiver, "recv", max(now[receiver], now[sender] + 1000) + 300, sender)
        yield event(sender, "send", now[sender] + 300, receiver)

    for step in range(100):
        for rank in range(8):
            yield event(rank, "compute", now[rank] + 10 * MS + ((rank, step) == (2, 10)) * 300 * MS)
        for rank in [*range(1, 8), *range(1 if control else 2, 8)]:
            yield from message(rank, 0)
        for rank in range(1, 8):
            yield from message(0, rank)


def check(home, control):
    home.table("t", rows(control))
    own = next(it for it in home.json("diagnose", "t")["findings"] if it["kind"] == "stall")
    got = f"{kit.ms(own['gain_ns'])} for: {own['text']}"
    return own["gain_ns"] > 250 * MS, "made up for it" in own["text"], "a gain of 300 ms", got


kit.main(check)
