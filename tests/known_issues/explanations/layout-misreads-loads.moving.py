"""An eighth of the air's grid, another in each step, has three times the work."""

from kit import MS, conclude_on_layout


def work(model, place, count, step):
    is_heavy = model and int((place + 0.5) / count * 8) == step * 3 % 8
    return [("*/work", 160 * MS / count * (3 if is_heavy else 1))]


conclude_on_layout(work, [[8, 8], [16, 16]], 64, best=[16, 48])
