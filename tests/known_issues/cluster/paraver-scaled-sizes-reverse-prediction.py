"""Sizes that Extrae wrote in kB are read as bytes, so half the bandwidth seems to cost nothing."""

from pathlib import Path

import kit

MS = 1_000_000


def check():
    lines, now, size = [], 0, 4_000_000 if kit.CONTROL else 4000
    for _ in range(30):
        sent, posted, now = now + 10 * MS, now + 12 * MS, now + 12_400_000
        lines += [f"2:1:1:1:1:{sent}:50000001:1", f"2:2:1:2:1:{posted}:50000001:2"]
        lines += [f"3:1:1:1:1:{sent}:{now}:2:1:2:1:{posted}:{now}:{size}:7"]
        lines += [f"2:{task}:1:{task}:1:{now}:50000001:0" for task in (1, 2)]
    header = f"#Paraver (01/01/2027 at 12:00):{now}_ns:2(1,1):1:2(1:1,1:2),0"
    Path("t.prv").write_text("\n".join([header, *lines, ""]))
    Path("t.pcf").write_text("EVENT_TYPE\n9 50000001 MPI\nVALUES\n1 MPI_Send\n2 MPI_Recv\n")
    kit.cli("import t.prv --name t --keep-clocks").must()
    run = kit.cli("run t --network bandwidth=5GB/s").must()
    added = run["against_recording"]["total"]["change_ns"] / MS
    return added > 6, "12 ms more at 5 GB/s than at 10", f"{added:+.1f} ms"


kit.main(check)
