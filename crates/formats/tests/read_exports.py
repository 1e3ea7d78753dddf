"""Prints what pandas or Perfetto's own message definitions read from an exported file."""

import importlib
import sys
from pathlib import Path
from typing import Any


def parquet(path: str) -> None:
    pandas: Any = importlib.import_module("pandas")
    frame = pandas.read_parquet(
        path, dtype_backend="numpy_nullable", page_checksum_verification=True
    )
    print(frame.to_csv(index=False), end="")


def perfetto(path: str) -> None:
    protos: Any = importlib.import_module("perfetto.protos.perfetto.trace.perfetto_trace_pb2")
    tracks, names = {0: ""}, {0: ""}
    for packet in protos.Trace.FromString(Path(path).read_bytes()).packet:
        names.update((name.iid, name.name) for name in packet.interned_data.event_names)
        if packet.HasField("track_descriptor"):
            track = packet.track_descriptor
            tracks[track.uuid] = f"{tracks[track.parent_uuid]}/{track.name}"
            continue
        event = packet.track_event
        words = [tracks[event.track_uuid], str(packet.timestamp)]
        words += [protos.TrackEvent.Type.Name(event.type), names[event.name_iid]]
        words += [
            f"{note.name}={note.int_value or note.uint_value}" for note in event.debug_annotations
        ]
        words += [f"from {flow}" for flow in event.flow_ids]
        words += [f"to {flow}" for flow in event.terminating_flow_ids]
        print(" ".join(words).strip())


if __name__ == "__main__":
    {"parquet": parquet, "perfetto": perfetto}[sys.argv[1]](sys.argv[2])
