"""Many ranks that are slower within the loads' spread are an imbalance, and not in `lost_ns`.

256 ranks have loads of 6 to 12 ms, and 20 whole nodes become 22% slower.
In the control the loads are even.
"""

import random

from kit import main, ms


def check(home, control):
    draw = random.Random(2)
    loads = [1.2 if control else draw.uniform(0.6, 1.2) for _ in range(256)]
    before = home.diagnose_loads("before", loads)
    after = home.diagnose_loads("after", [1.22 * it for it in loads[:80]] + loads[80:])
    cost_ns, grown_ns = (after[key] - before[key] for key in ("total_ns", "lost_ns"))
    assert cost_ns > before["total_ns"] / 8
    first = after["findings"][0]
    return (
        grown_ns > cost_ns / 2,
        first["kind"] == "imbalance" and first["gain_ns"] > cost_ns,
        f"lost_ns to grow by most of the {ms(cost_ns)} that the slow ranks cost",
        f"{ms(grown_ns)}: {after['answer']}",
    )


main(check)
