"""A `generate --pace` that was killed is refused when it is given again."""

import os
import subprocess

import kit

LINE = "generate ocean --name j --ranks 16 --steps 100 --pace"


def check():
    cluster = kit.Cluster(2)

    def has_a_chunk():
        trace = cluster.call("GET", "/v1/traces/j").json.get("id")
        return trace and cluster.call("GET", f"/v1/uploads/{trace}/chunks/0/0").status == 200

    with subprocess.Popen([kit.BINARY, *LINE.split()], env=os.environ | cluster.client()) as job:
        assert kit.until(has_a_chunk, 60)
        job.kill()
    if kit.CONTROL:
        cluster.cli("delete j").must()
    reply = cluster.cli(LINE)
    assert reply.status == 200 or reply.json["error"]["kind"] == "conflict", reply
    return reply.status == 200, "that it goes on", reply


kit.main(check)
