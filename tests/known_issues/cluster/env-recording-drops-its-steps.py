"""After `record --env --step-count 5` without a cluster, the imported trace has other steps.

The control gives the flag to `import` too.
"""

import subprocess

import kit

DEPENDS_ON_TIMING = True

STEPS = "--step-count 5"


def check():
    kit.compile_job(kit.STEPPER, IS_MARKED=False)
    record = f"{kit.BINARY} record --name t --spool spool --env {STEPS}"
    subprocess.run(["sh", "-ec", f'eval "$({record})"; {kit.MPIRUN} -n 2 ./job 40'], check=True)
    kit.cli(f"import spool --name t {STEPS if kit.CONTROL else ''}").must()
    (trace,) = kit.cli("traces").must()["traces"]
    return trace["steps"] == 5, "5 steps", trace["steps"]


kit.main(check)
