"""The `ripplecast` binary as a user drives it, and what it says of a trace with no fault in it."""

from __future__ import annotations

import json
import os
import shlex
import subprocess
from collections import defaultdict
from dataclasses import dataclass
from pathlib import Path
from typing import Any

Json = dict[str, Any]


class CommandFailed(Exception):
    pass


@dataclass(frozen=True)
class Home:
    """An embedded server's folder. It takes one command at a time."""

    binary: Path
    folder: Path

    def ask(self, *words: object) -> Json:
        variables = os.environ | {"RIPPLECAST_HOME": str(self.folder), "RIPPLECAST_URL": ""}
        command = [str(self.binary), "--json", *map(str, words)]
        done = subprocess.run(command, env=variables, capture_output=True, text=True)
        if done.returncode:
            said = " ".join((done.stderr + done.stdout).split())
            raise CommandFailed(f"`{shlex.join(command[2:])[:300]}` failed: {said[:500]}")
        answer: Json = json.loads(done.stdout)
        return answer

    def step_lengths(self, run: str) -> dict[int, int]:
        return {own["step"]: own["duration_ns"] for own in self.ask("steps", run)["steps"]}


@dataclass(frozen=True)
class Recording:
    """The trace `clean` of a home. Steps, ranks and nodes are those of its main step group."""

    home: Home
    name: str
    words: list[str]
    diagnosis: Json
    step_ns: dict[int, int]
    ranks: list[int]
    nodes: list[list[int]]
    regions: list[str]
    # The ranks outside the main group.
    servers: list[int]

    @staticmethod
    def load(home: Home, text: str) -> Recording:
        words = shlex.split(text)
        if words[0] == "generate":
            name = f"generated {words[1]}"
        else:
            name, words = Path(words[0]).name, ["import", str(Path(words[0]).resolve()), *words[1:]]
        world = home.ask(*words, "--name", "clean")["ranks"]
        step_ns = home.step_lengths("clean")
        waits = home.ask("waits", "clean", "--steps", f"{min(step_ns)}..{max(step_ns)}")
        members = [own for own in waits["ranks"] if own["compute_ns"]]
        ranks, nodes = [own["rank"] for own in members], defaultdict(list)
        for own in members:
            nodes[own["node"]].append(own["rank"])
        # A selector cannot hold a comma.
        regions = sorted(own["region"] for own in waits["regions"] if "," not in own["region"])
        servers = sorted(set(range(world)) - set(ranks))
        diagnosis = home.ask("diagnose", "clean")
        return Recording(
            home, name, words, diagnosis, step_ns, ranks, list(nodes.values()), regions, servers
        )
