"""Over HTTP/1.0 and with no end mark, an export that takes over 20 s to count gets 503."""

import socket

import kit

DEPENDS_ON_TIMING = True


def check():
    cluster = kit.Cluster(flags="--alone --memory 3GiB")
    cluster.start(0, flags="--threads 4")
    assert cluster.ready(0)
    cluster.cli("generate ring --ranks 4096 --steps 5000 --name t").must()
    cluster.stop(0)
    cluster.start(0, flags="--threads 1")
    assert cluster.ready(0)
    with socket.create_connection((cluster.host, cluster.ports[0]), 200) as link:
        call = f"GET /v1/runs/t/export HTTP/1.{int(kit.CONTROL)}"
        link.sendall(f"{call}\r\nHost: {cluster.address(0)}\r\n\r\n".encode())
        status = link.recv(4096).split()[1].decode()
    assert status in ("200", "503")
    return status == "200", "200", status


kit.main(check)
