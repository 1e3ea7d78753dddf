"""Reaches a home through `ripplecast ui`, which shares it with other commands."""

from __future__ import annotations

import atexit
import json
import os
import shutil
import subprocess
import tempfile
from collections.abc import Mapping

from .transport import Error


def find_command() -> str | None:
    return shutil.which(os.environ.get("RIPPLECAST") or "ripplecast")


class Gateway:
    """The command ends when its stdin closes, so it cannot outlive this process."""

    def __init__(self, settings: Mapping[str, str]) -> None:
        command = find_command()
        if command is None:
            cure = "put it on PATH, name it in RIPPLECAST, or set RIPPLECAST_URL to a cluster"
            raise Error("invalid", "a home needs the `ripplecast` command", cure)
        with tempfile.TemporaryFile("w+") as log:
            # In a session of its own, since a notebook's interrupt goes to the whole group.
            self._process = subprocess.Popen(
                [command, "--json", "ui", "--until-stdin-closes"],
                env={**os.environ, **settings},
                stdin=subprocess.PIPE,
                stdout=subprocess.PIPE,
                stderr=log,
                start_new_session=True,
            )
            atexit.register(self.close)
            assert self._process.stdout
            opened = json.loads(self._process.stdout.readline() or "{}")
            if "url" not in opened:
                self.close()
                if "error" in opened:
                    raise Error.of(opened["error"])
                log.seek(0)
                raise Error("unavailable", log.read().strip() or f"`ripplecast ui` said {opened}")
        self.url: str = opened["url"].partition("/#")[0]
        self.key: str = opened["url"].rpartition("key=")[2]

    def close(self) -> None:
        atexit.unregister(self.close)
        with self._process:
            self._process.terminate()
