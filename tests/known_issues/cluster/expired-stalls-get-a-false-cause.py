"""Two ranks stalled in different steps. Once the trace has expired, `diff` blames fewer calls too.

Both jobs are the same program. In the control nothing expires.
"""

import kit

JOB = "generate coupled --ranks 64"
STALLS = "rank=3,step=5,for=300ms", "rank=9,step=15,for=100ms", "rank=9,step=18,for=200ms"


def check():
    cluster = kit.Cluster(3)
    cluster.cli(f"{JOB} --name old --steps 20 --seed 1 --stall {' --stall '.join(STALLS)}").must()
    if not kit.CONTROL:
        cluster.cli("retention --events 1s").must()
        assert kit.until(lambda: cluster.state("old") == "expired", 120), "nothing expired"
        cluster.cli("retention --events never").must()
    cluster.cli(f"{JOB} --name new --steps 40 --seed 3").must()
    findings = cluster.cli("diff old new").must()["findings"]
    false = [finding["text"] for finding in findings if finding["cause"] == "iterations"]
    return not false, "no finding about the number of calls", false


kit.main(check)
