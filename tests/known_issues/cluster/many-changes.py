"""`diagnose` of a run with 256 changes gives a scenario that `run` refuses. The control has 128."""

import kit


def check():
    kit.cli("generate ocean --name t --ranks 64 --steps 20 --stall rank=7,step=8,for=300ms").must()
    count = 128 if kit.CONTROL else 256
    delays = [f"--delay rank={at % 64},step={at % 20},for={1000 + at}ns" for at in range(count)]
    run = kit.cli(f"run t {' '.join(delays)}").must()["run"]
    finding = kit.cli(f"diagnose {run}").must()["findings"][0]
    got = kit.cli(["run", "t", *finding["scenario"]])
    assert got.status == 200 or "256" in got.cause, got
    return got.status == 200, "the finding's scenario to run", got


kit.main(check)
