"""A file that takes another's place only once it is whole and on disk."""

from __future__ import annotations

import os
import shutil
import stat
import tempfile
import uuid
from collections.abc import Iterator
from contextlib import contextmanager, suppress
from pathlib import Path
from typing import IO


@contextmanager
def draft_of(path: Path) -> Iterator[IO[bytes]]:
    """It replaces the file that `path` leads to, and keeps that one's mode and group."""
    try:
        earlier = path.stat()
    except FileNotFoundError:
        earlier = None
    if earlier and (not stat.S_ISREG(earlier.st_mode) or _is_open_file(path)):
        with tempfile.TemporaryFile() as whole:
            yield whole
            whole.seek(0)
            with path.open("ab") as stream:
                shutil.copyfileobj(whole, stream)
        return
    target = path.resolve()
    draft = target.with_name(f".{uuid.uuid4().hex}")
    mode = 0o600 if earlier else 0o666
    try:
        with open(draft, "xb", opener=lambda name, flags: os.open(name, flags, mode)) as sink:
            if earlier:
                _copy_access(earlier, draft)
            yield sink
            sink.flush()
            os.fsync(sink.fileno())
        draft.replace(target)
    finally:
        draft.unlink(missing_ok=True)


def _is_open_file(path: Path) -> bool:
    """Whether it leads through a process's descriptor, as /dev/stdout does."""
    while path.is_symlink():
        if path.parent.resolve().is_relative_to("/proc"):
            return True
        path = path.parent / path.readlink()
    return False


def _copy_access(earlier: os.stat_result, draft: Path) -> None:
    if draft.stat().st_gid != earlier.st_gid:
        with suppress(OSError):
            os.chown(draft, -1, earlier.st_gid)
    # Another group must not get what was meant for the file's own.
    draft.chmod(earlier.st_mode & (0o777 if draft.stat().st_gid == earlier.st_gid else 0o707))
