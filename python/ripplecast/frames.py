"""Replies as frames, and Python's numbers as the interface spells them."""

from __future__ import annotations

from collections.abc import Iterable
from typing import Any, Union

import pandas as pd

from .transport import Json

# One step, a `range`, or text such as "8..12" or "8..", which includes both ends.
Steps = Union[int, range, str, None]
# The same, or any list of them.
Ranks = Union[Steps, Iterable[Steps]]


def spelt(numbers: Ranks) -> str | None:
    if numbers is None or isinstance(numbers, str):
        return numbers
    if isinstance(numbers, range) and numbers.step == 1:
        return f"{numbers.start}..{numbers.stop - 1}"
    if isinstance(numbers, Iterable):
        return ",".join(str(spelt(part)) for part in numbers)
    return str(numbers)


_SHORT_FIELDS = (
    *("notes", "exclude", "total", "old", "new", "rest", "baseline"),
    *("switches", "range", "to_record"),
)


def frame(reply: Json, field: str, columns: str) -> pd.DataFrame:
    """The list `field` of a reply, with the reply's sentences and single figures in `attrs`.

    `columns` come first, and an empty frame has them too.
    """
    rows = reply[field]
    names = dict.fromkeys([*columns.split(), *(name for row in rows for name in row)])
    table = pd.DataFrame({name: _column([row.get(name) for row in rows]) for name in names})
    # pandas copies these at every operation, so long lists stay out.
    table.attrs = {
        name: value
        for name, value in reply.items()
        if name in _SHORT_FIELDS or not isinstance(value, (list, dict))
    }
    return table


def _column(values: list[Any]) -> Any:  # noqa: ANN401
    """Whole numbers stay whole beside a null, where pandas would round them to floats."""
    return pd.array(values, "Int64") if set(map(type, values)) == {int, type(None)} else values
