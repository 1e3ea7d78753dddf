"""Questions to one run. Times are integer nanoseconds, in columns that end in `_ns`."""

from __future__ import annotations

import os
from collections.abc import Mapping
from io import BytesIO
from pathlib import Path
from typing import Literal

import pandas as pd

from .draft import draft_of
from .frames import Ranks, Steps, frame, spelt
from .transport import Error, Json, Transport


def name_of(info: Json) -> str:
    """The name that no other run gets. Servers before 0.7.0 give only the id."""
    return str(info.get("permanent_id") or info["run"])


class Run:
    """A published run: a trace as it was recorded, or a prediction. `info` is its whole reply."""

    def __init__(self, transport: Transport, info: Json) -> None:
        self._transport, self.info = transport, info
        self._cluster = transport.cluster
        self.id: str = info["run"]
        self.permanent_id: str = name_of(info)
        self.trace: str = info["trace"]

    def __repr__(self) -> str:
        return f"<{self.id} of {self.trace}>"

    def ask(self, question: str, **query: object) -> Json:
        """The reply to any question that /openapi.json lists, such as `heat-map`."""
        reply = self._transport.json(f"/v1/runs/{self.permanent_id}/{question}", query)
        self._check_same_run()
        return reply

    def _check_same_run(self) -> None:
        """A cluster that has taken over the addresses may have another run of this name.

        Servers without a secret do not say which cluster they are, so those are always asked.
        """
        cluster = self._transport.cluster
        if not cluster or cluster != self._cluster:
            now = self._transport.json(f"/v1/runs/{self.permanent_id}", {})
            if any(now.get(name) != self.info[name] for name in ("trace", "digest")):
                raise Error("not_found", f"another cluster answers now, and lacks this {self.id}")
            self._cluster = cluster

    def findings(self, steps: Steps = None, *, start_up: bool = False) -> pd.DataFrame:
        """What made the run slow, largest gain first. `attrs["answer"]` is the verdict.

        With `start_up`, what the time from the processes' start to the first step went to.
        """
        reply = self.ask("diagnose", steps=spelt(steps), start_up=start_up or None)
        return frame(reply, "findings", "kind gain_ns text region ranks nodes hosts scenario")

    def profile(
        self, steps: Steps = None, *, start_up: bool = False, group: int | None = None
    ) -> pd.DataFrame:
        """A recording's functions and plain file I/O, longest on the critical path first."""
        reply = self.ask("profile", steps=spelt(steps), start_up=start_up or None, group=group)
        return frame(
            reply, "functions", "function activity critical_ns total_ns file line", "threads"
        )

    def threads(self) -> pd.DataFrame:
        """Each thread's cores, its time on one and its waits for one. Thread 0 is the main one.

        It has the 64 ranks of a recording whose threads waited longest.
        """
        reply = self.ask("profile")
        rows = [
            {"rank": rank["rank"], "host": rank["host"], "thread": number, **thread}
            for rank in reply["threads"]
            for number, thread in enumerate(rank["threads"])
        ]
        columns = "rank host thread cores cpu_ns queued_ns"
        return frame({**reply, "threads": rows}, "threads", columns, "functions")

    def steps(self, steps: Steps = None, *, group: int | None = None) -> pd.DataFrame:
        """How long each step took."""
        reply = self.ask("steps", steps=spelt(steps), group=group)
        return frame(reply, "steps", "step start_ns duration_ns unusual")

    def stalls(
        self, steps: Steps = None, *, group: int | None = None, offset: int = 0, limit: int = 10
    ) -> pd.DataFrame:
        """Unusual steps and waits, worst first. `attrs["found"]` counts them all."""
        reply = self.ask("stalls", steps=spelt(steps), group=group, offset=offset, limit=limit)
        return frame(reply, "stalls", "step rank excess_ns answer origin")

    def why(self, step: int, rank: int | None = None, *, group: int | None = None) -> Json:
        """The origin of a slow step, or of a rank's longest wait in it."""
        return self.ask("why", step=step, rank=rank, group=group)

    def chain(
        self, step: int, rank: int | None = None, *, group: int | None = None
    ) -> pd.DataFrame:
        """The waits that carried that delay, victim first."""
        return frame(
            self.why(step, rank, group=group), "chain", "rank node step op region waited_ns"
        )

    def waits(
        self,
        steps: Steps = None,
        *,
        by: Literal["rank", "node", "region"] = "rank",
        group: int | None = None,
    ) -> pd.DataFrame:
        """How long each waited, and how much waiting of others began there."""
        if by not in ("rank", "node", "region"):
            raise ValueError(f"waits go by rank, node or region, and not by {by!r}")
        reply = self.ask("waits", steps=spelt(steps), group=group, no_path=True)
        return frame(reply, f"{by}s", f"{by} waiting_ns caused_ns", "ranks nodes regions")

    def prediction(self) -> pd.DataFrame:
        """A row for each seed and sweep value, with the range that the trace allows."""
        recorded_ns = self.info["against_recording"]["mean_step"]["base_ns"]
        rows = []
        for variant in self.info["variants"]:
            times = variant["step_times"]
            low, high = (variant["range"] or {}).get("mean_step_ns", [times["mean_ns"]] * 2)
            rows.append(
                {
                    "value": variant["value"],
                    "seed": variant["seed"],
                    "mean_step_ns": times["mean_ns"],
                    "change_ns": times["mean_ns"] - recorded_ns,
                    "low_ns": low,
                    "high_ns": high,
                    "median_step_ns": times["median_ns"],
                    "p99_step_ns": times["p99_ns"],
                    "total_ns": variant["total_ns"],
                }
            )
        return frame({**self.info, "variants": rows}, "variants", "")

    def compare(self, base: Run | None = None, *, group: int | None = None) -> pd.DataFrame:
        """Each step against another run of the trace, or else against the recording."""
        reply = self.ask("compare", base=base and base.permanent_id, group=group)
        return frame(reply, "steps", "step base_ns other_ns change_ns")

    def events(
        self, steps: Steps = None, *, ranks: Ranks = None, chain: int | None = None
    ) -> pd.DataFrame:
        """Every call and compute block, with `waited_ns` and `waited_for`.

        `chain` selects the ranks and steps of that step's chain of waits.
        """
        table = BytesIO()
        query = _selection("parquet", steps, ranks, chain)
        self._transport.save(f"/v1/runs/{self.permanent_id}/export", query, table)
        self._check_same_run()
        events = pd.read_parquet(table, dtype_backend="numpy_nullable")
        events.attrs = {name: self.info[name] for name in ("run", "trace", "partial")}
        return events

    def export(
        self,
        path: str | os.PathLike[str],
        format: Literal["csv", "parquet", "perfetto", "goal", "hostfile"],
        steps: Steps = None,
        *,
        ranks: Ranks = None,
        chain: int | None = None,
    ) -> None:
        """Writes the same to a file of any size."""
        self._write("export", _selection(format, steps, ranks, chain), Path(path))

    def report(
        self, path: str | os.PathLike[str], *, against: str | None = None, advice: bool = True
    ) -> None:
        """Writes one HTML page for a ticket: the diagnosis, or the diff from an older trace."""
        self._write("report", {"against": against, "no_advice": not advice or None}, Path(path))

    def _write(self, question: str, query: Mapping[str, object], path: Path) -> None:
        """The file appears only once it is whole."""
        with draft_of(path) as sink:
            self._transport.save(f"/v1/runs/{self.permanent_id}/{question}", query, sink)
            self._check_same_run()


def _selection(format: str, steps: Steps, ranks: Ranks, chain: int | None) -> Json:
    selected = {"format": format, "steps": spelt(steps), "ranks": spelt(ranks)}
    return selected if chain is None else {**selected, "only_chain": True, "chain_step": chain}
