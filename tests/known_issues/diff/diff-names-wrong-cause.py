"""`diff` lists slower transfers where only one rank's compute changed.

Rank 0 sends to rank 1, and every message takes 10 ms. In the old run rank 1's work hides that.
In the new one rank 0 computes 15 ms longer, which uncovers the transfer.
"""

import json
import os
import subprocess
import sys
import tempfile
from pathlib import Path

MS = 1_000_000


def table(sender_ms: int) -> str:
    rows = ["rank,node,step,op,region,start_ns,end_ns,peer,tag,comm,bytes"]
    start = 0
    for step in range(1, 41):
        sent, posted = start + sender_ms * MS, start + 20 * MS
        received = max(posted + 500, sent + 10 * MS)
        end = received + 20_000
        rows += [
            f"0,0,{step},compute,work,{start},{sent},,,,",
            f"0,0,{step},send,halo,{sent},{sent + 500},1,0,0,1024",
            f"0,0,{step},barrier,sync,{sent + 500},{end},,,0,0",
            f"1,1,{step},compute,work,{start},{posted},,,,",
            f"1,1,{step},recv,halo,{posted},{received},0,0,0,1024",
            f"1,1,{step},barrier,sync,{received},{end},,,0,0",
        ]
        start = end
    return "\n".join(rows) + "\n"


def main() -> int:
    with tempfile.TemporaryDirectory() as folder:
        env = {name: it for name, it in os.environ.items() if not name.startswith("RIPPLECAST_")}
        env["RIPPLECAST_HOME"] = f"{folder}/home"

        def ask(*words: str) -> dict:
            return json.loads(subprocess.check_output([sys.argv[1], "--json", *words], env=env))

        for name, sender_ms in (("old", 5), ("new", 20)):
            Path(folder, "job.csv").write_text(table(sender_ms))
            ask("import", f"{folder}/job.csv", "--name", name, "--keep-clocks")
        findings = ask("diff", "old", "new")["findings"]
    wrong = [it["text"] for it in findings if it["cause"] == "transfers"]
    print(f"expected no slower transfers, got {wrong}")
    return 1 if wrong else 0


sys.exit(main())
