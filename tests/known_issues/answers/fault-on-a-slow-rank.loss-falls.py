"""`lost_ns` falls when a fault hits the lightest ranks, and lengthens the run.

The two lightest of six ranks come to loads of 122 and 142%.
In the control the heaviest gets to 142%.
"""

from kit import MS, main, ms


def check(home, control):
    loads = [1, 1, 1, 1.04, 1.11, 1.35]
    before = home.diagnose_loads("before", loads)
    slower = [*loads[:5], 1.42] if control else [1.22, 1.42, *loads[2:]]
    after = home.diagnose_loads("after", slower)
    cost_ns, grown_ns = (after[key] - before[key] for key in ("total_ns", "lost_ns"))
    assert cost_ns > 20 * MS
    return (
        grown_ns > 0,
        grown_ns > -cost_ns / 2,
        f"lost_ns to grow with a fault that costs {ms(cost_ns)}",
        f"{ms(before['lost_ns'])}, and then {ms(after['lost_ns'])}",
    )


main(check)
