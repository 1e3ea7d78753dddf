"""`watch` gives a wide job's earlier steps the lengths that they had on rank 0, and not the job's.

Rank 300 stalls in step 5. The control is too narrow for steps to be omitted.
"""

import subprocess

import kit

RANKS = 320 if kit.CONTROL else 1024


def look_with_the_stall() -> dict | None:
    look = kit.cli("watch t --once").json
    return look if (look.get("step") or 0) > 70 else None


def check() -> tuple[bool, str, str]:
    line = f"generate ocean --name t --ranks {RANKS} --steps 560 --pace-last 200s"
    words = [kit.BINARY, *line.split(), "--stall", "rank=300,step=5,for=1s"]
    job = subprocess.Popen(words, stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL)
    kit.AT_END.enter_context(job)
    kit.AT_END.callback(job.kill)
    look = kit.until(look_with_the_stall, 150, pause=1)
    assert look, "no look had the steps"
    kit.cli("snapshot t").must()
    lengths = {it["step"]: it["duration_ns"] for it in kit.cli("steps t@1").must()["steps"]}
    errors = []
    for span in look["trend"]["history"]:
        steps = range(span["first_step"], span["last_step"] + 1)
        errors.append(abs(span["mean_step_ns"] - sum(lengths[it] for it in steps) / len(steps)))
    return max(errors) < 1, "the lengths that `steps` gives", f"up to {max(errors):,.0f} ns off"


kit.main(check)
