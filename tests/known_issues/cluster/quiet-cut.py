"""Every rank of a table is cut off late in its last step, with nothing open.

Its steps have unlike numbers of rows, so that one counts as whole. The control cuts only one rank.
"""

import kit


def check():
    rows = []
    for step in range(1, 7):
        for rank in range(4):
            now = step * 1_000_000
            for at in range(now, now + 10_000 * (5 + step % 2), 10_000):
                rows.append([rank, step, "compute", "setup", at, at + 10_000])
            if step < 6 or (kit.CONTROL and rank > 0):
                rows.append([rank, step, "compute", "work", now + 100_000, now + 900_000])
                rows.append([rank, step, "allreduce", "sum", now + 900_000, now + 1_000_000])
    got = kit.cli(f"import {kit.table('cut.csv', rows)} --name t")
    expected = "a refusal, a warning or five steps"
    if got.status != 200:
        assert "--partial" in got.body.decode(), got
        return True, expected, got
    steps, findings = got.json["steps"], got.json["health"]["findings"]
    warnings = [it["text"] for it in findings if "cut" in it["text"] or "stop" in it["text"]]
    return steps == 5 or bool(warnings), expected, f"{steps} steps, and warnings {warnings}"


kit.main(check)
