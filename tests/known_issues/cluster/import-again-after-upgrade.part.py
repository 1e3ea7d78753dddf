"""A table that 0.1.0 imported is given again, with `--part`. The control gives it whole."""

import os

import kit


def check():
    kit.unpack("uneven")
    os.rename("accepted", "home")
    got = kit.cli("import ring.csv --name ring" + ("" if kit.CONTROL else " --part 0/2"))
    assert got.status == 200 or "another trace" in got.cause, got
    return got.status == 200, "the same table to be taken again", got


kit.main(check)
