"""Writes one event table as Parquet in several ways: `odd_parquet.py write FOLDER`."""

import sys
from decimal import Decimal
from pathlib import Path

import pyarrow as pa
import pyarrow.parquet as pq

folder = Path(sys.argv[2])
PLAIN = {
    "rank": [0, 0],
    "op": ["compute", "allreduce"],
    "region": ["work", "sum"],
    "start_ns": [0, 3_000_000],
    "end_ns": [3_000_000, 5_000_000],
    "bytes": [None, 8],
}


def write(name: str, columns: dict[str, object], **options: object) -> None:
    pq.write_table(pa.table(PLAIN | columns), folder / name, **options)


write("plain", {})
for unit in ("us", "ms"):
    times = {name: pa.array(PLAIN[name], pa.timestamp("ns")) for name in ("start_ns", "end_ns")}
    write(unit, {name: column.cast(pa.timestamp(unit)) for name, column in times.items()})
write("decimal", {"bytes": [None, Decimal("8.00")]}, store_decimal_as_integer=True)
write("nested", {"region": [["work"], ["sum"]]})
write("gzip", {}, compression="gzip")
write("rounded", {"comm": [None, float(2**60 + 1)]})
write("damaged", {}, compression=None, write_page_checksum=True)
(folder / "damaged").write_bytes((folder / "damaged").read_bytes().replace(b"work", b"worm", 1))
