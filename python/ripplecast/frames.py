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


def frame(reply: Json, field: str, columns: str, tables: str = "") -> pd.DataFrame:
    """The list `field` of a reply, with the reply's other fields in `attrs`.

    `columns` come first, and an empty frame has them too. `tables` are lists that have
    frames of their own. They stay out, since pandas copies `attrs` at every operation.
    """
    rows = reply[field]
    names = dict.fromkeys([*columns.split(), *(name for row in rows for name in row)])
    table = pd.DataFrame({name: _column([row.get(name) for row in rows]) for name in names})
    left_out = {field, *tables.split()}
    table.attrs = {name: value for name, value in reply.items() if name not in left_out}
    return table


def _column(values: list[Any]) -> Any:  # noqa: ANN401
    """Whole numbers stay whole beside a null, where pandas would round them to floats."""
    return pd.array(values, "Int64") if set(map(type, values)) == {int, type(None)} else values
