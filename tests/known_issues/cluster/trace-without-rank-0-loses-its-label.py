"""Under the prolog, a job's rank 0 is not recorded, and its trace lacks the label `slurm_job_id`.

The control loses the last rank instead.
"""

import kit

DEPENDS_ON_TIMING = True

LOST, KEPT = "-n 1 env LD_PRELOAD= ./job 20", "-n 2 ./job 20"


def check():
    cluster = kit.Cluster(2)
    kit.compile_job(kit.STEPPER, IS_MARKED=True)
    ranks = (KEPT, LOST) if kit.CONTROL else (LOST, KEPT)
    kit.launch(" : ".join(ranks), kit.prolog(**cluster.client()))

    def has_collected():
        cluster.cli("slurm collect --spools spools --idle 0s")
        return [trace["state"] for trace in cluster.cli("traces").must()["traces"]] == ["ready"]

    assert kit.until(has_collected, 120, pause=1), "no trace was collected"
    listed = cluster.cli("traces --label slurm_job_id=1").must()["traces"]
    return len(listed) == 1, "the job's trace under its label", listed


kit.main(check)
