"""A heavy quarter of the ocean fills a node in one recording, and half a node in the other."""

from kit import MS, conclude_on_layout


def work(model, place, count, _step):
    return [("*/work", 160 * MS / count * (1.6 if not model and place < count / 4 else 1))]


conclude_on_layout(work, [[16, 16], [8, 8]], 32, best=[20, 12])
