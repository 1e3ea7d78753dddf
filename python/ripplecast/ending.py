"""Tells a whole reply from a cut one, also where a proxy has hidden its length."""

from __future__ import annotations

from collections.abc import Iterator
from http.client import HTTPException, HTTPResponse

# A reply that repeats this header ends with its value, which is no part of the content.
END = "Ripplecast-End"
PIECE_BYTES = 1 << 20


def content(reply: HTTPResponse, sent_mark: str, is_file: bool) -> Iterator[bytes]:
    """A proxy may drop the header on either way. A file then needs a length, chunks or the mark."""
    mark, held = reply.headers.get(END, sent_mark).encode(), b""
    while piece := reply.read(PIECE_BYTES):
        held += piece
        known = max(len(held) - len(mark), 0)
        yield held[:known]
        held = held[known:]
    if held == mark:
        return
    if reply.length or END in reply.headers:
        raise HTTPException("the reply was cut short")
    if is_file and reply.length is None and not reply.chunked:
        raise HTTPException(
            f"the file may be cut short, since a proxy drops both its length and the header {END}"
        )
    yield held
