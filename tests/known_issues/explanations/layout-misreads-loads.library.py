"""Each model solves its own system with one library, in two recordings of one proportion."""

from kit import MS, conclude_on_layout


def work(model, _place, count, _step):
    times_ms = [("*/work", [160, 320][model]), ("petsc_solve", [120, 110][model])]
    return [(region, ms * MS / count) for region, ms in times_ms]


conclude_on_layout(work, [[8, 8], [16, 16]], 32, best=[13, 19])
