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


def times(*kinds: object) -> dict[str, object]:
    columns = {name: pa.array(PLAIN[name]) for name in ("start_ns", "end_ns")}
    for kind in kinds:
        columns = {name: column.cast(kind) for name, column in columns.items()}
    return dict(columns)


for unit in ("us", "ms"):
    write(unit, times(pa.timestamp("ns"), pa.timestamp(unit)))
    write(f"duration-{unit}", times(pa.duration("ns"), pa.duration(unit)))
write("spark", times(pa.timestamp("ns")), use_deprecated_int96_timestamps=True)
write("wide-decimal", times(pa.decimal128(22, 2)) | {"cost": [Decimal("1.5")] * 2})
write("categories", {name: pa.array(PLAIN[name]).dictionary_encode() for name in ("op", "region")})
write("others", {"half": pa.array([1, 2], pa.uint8()).cast(pa.float16()), "lists": [[1], [2, 3]]})
write("negative", {"start_ns": ["-3000000", "0"], "end_ns": ["0", "2000000"]})
write("names", {"region": ['#a,"b"\n1,2,3', "'=c"]})
write("float32", times(pa.float32()) | {"end_ns": pa.array([3e6, 123456789.0], pa.float32())})
write("dates", {"start_ns": pa.array([1, 2], pa.date32())})
write("decimal", {"bytes": [None, Decimal("8.00")]}, store_decimal_as_integer=True)
write("nested", {"region": [["work"], ["sum"]]})
write("gzip", {}, compression="gzip")
write("rounded", {"comm": [None, float(2**60 + 1)]})
write("damaged", {}, compression=None, write_page_checksum=True)
(folder / "damaged").write_bytes((folder / "damaged").read_bytes().replace(b"work", b"worm", 1))
