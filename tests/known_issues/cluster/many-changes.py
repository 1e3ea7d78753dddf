"""`diagnose` of a run with 1,024 clauses gives flags that `run` refuses. The control has 768."""

import kit


def check():
    kit.cli("generate ocean --name t --ranks 64 --steps 20 --stall rank=7,step=8,for=300ms").must()
    count = 768 if kit.CONTROL else 1024
    trims = [f"--trim rank={at % 64},step={at % 20},to={1000 + at}s" for at in range(count)]
    run = kit.cli(f"run t {' '.join(trims)}").must()["run"]
    finding = kit.cli(f"diagnose {run}").must()["findings"][0]
    got = kit.cli(["run", "t", *finding["scenario"]])
    assert got.status == 200 or "1024" in got.cause, got
    return got.status == 200, "the finding's scenario to run", got


kit.main(check)
