"""Of 12 visits to a table's step region, every second follows the one before after a mere gap.

`--step-region` joins those. The control has a row outside the region before each visit.
"""

import kit


def check():
    rows = []
    for visit in range(12):
        for rank in range(2):
            now = visit * 1_000_000
            if kit.CONTROL or visit % 2 == 0:
                rows.append([rank, "", "compute", "output", now, now + 50_000])
            rows.append([rank, "", "compute", "step/work", now + 50_000, now + 900_000])
            rows.append([rank, "", "allreduce", "step/sum", now + 900_000, now + 1_000_000])
    got = kit.cli(f"import {kit.table('t.csv', rows)} --name t --step-region step")
    if got.status != 200:
        assert "visit" in got.cause, got
        return True, "12 steps, or a refusal", got
    assert got.json["steps"] in (6, 12), got.json
    return got.json["steps"] == 12, "12 steps, or a refusal", f"{got.json['steps']} steps"


kit.main(check)
