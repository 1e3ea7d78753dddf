"""An early import of a running job's spool is refused, and its choice of steps fails the trace.

The control makes no such import.
"""

import os

import kit

DEPENDS_ON_TIMING = True


def check():
    cluster = kit.Cluster(2)
    os.environ.update(cluster.client())
    kit.compile_job(kit.STEPPER, IS_MARKED=True)
    recorder = kit.start_recording("--name t --spool spool", "-n 2 ./job 20")
    assert kit.until(lambda: cluster.call("GET", "/v1/traces/t").status == 200, 120), "no trace"
    if not kit.CONTROL:
        early = cluster.cli("import spool --name t --partial --step-region solve")
        assert b"still being recorded" in early.body, early
    os.remove("run")
    recorder.wait(120)
    trace = cluster.call("GET", "/v1/traces/t").must()
    assert trace["state"] == "ready" or "solve" in str(trace.get("error")), trace
    return trace["state"] == "ready", "a trace that is ready", trace.get("error")


kit.main(check)
