"""Over HTTP/1.0, as nginx speaks by default, the server is silent while it makes an export once.

So a proxy's limit on silence becomes a limit on the export's size. The control speaks HTTP/1.1.
"""

import socket
import time

import kit

DEPENDS_ON_TIMING = True


def check():
    cluster = kit.Cluster(2)
    cluster.cli("generate ocean --ranks 256 --steps 400 --name t").must()
    cluster.cli("wait t").must()
    request = f"GET /v1/runs/t/export?format=csv HTTP/1.{int(kit.CONTROL)}\r\n"
    request += f"Host: {cluster.address(0)}\r\nConnection: close\r\n\r\n"
    with socket.create_connection((cluster.host, cluster.ports[0]), timeout=100) as link:
        began = time.monotonic()
        link.sendall(request.encode())
        head = link.recv(4096)
        silence = time.monotonic() - began
        assert head.split()[1] == b"200", head
        while link.recv(1 << 20):
            pass
    took = time.monotonic() - began
    return silence < took * 0.4, "a first byte at once", f"it after {silence:.1f} s of {took:.1f}"


kit.main(check)
