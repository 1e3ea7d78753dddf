"""Upload batches, written from their description and with none of the product's code."""

import http.server
import json
import os
import struct
import subprocess

from tools import spawn

IV = struct.unpack(
    ">8I", bytes.fromhex("6a09e667bb67ae853c6ef372a54ff53a510e527f9b05688c1f83d9ab5be0cd19")
)
COLUMNS = [(0, 4, 8, 12), (1, 5, 9, 13), (2, 6, 10, 14), (3, 7, 11, 15)]
DIAGONALS = [(0, 5, 10, 15), (1, 6, 11, 12), (2, 7, 8, 13), (3, 4, 9, 14)]
PERMUTATION = (2, 6, 3, 10, 7, 0, 4, 13, 1, 11, 12, 5, 9, 14, 15, 8)
WORD = 0xFFFFFFFF
CHUNK_HEAD_BYTES = 13
DECLARATION_BYTES = 33


def chunk_hash(data):
    """The first 16 bytes of BLAKE3 in hexadecimal, for one block."""
    assert len(data) <= 64
    m = struct.unpack("<16I", data.ljust(64, b"\0"))
    s = [*IV, *IV[:4], 0, 0, len(data), 11]

    def rotate(value, bits):
        return (value >> bits | value << 32 - bits) & WORD

    for _ in range(7):
        for k, (a, b, c, d) in enumerate(COLUMNS + DIAGONALS):
            for word, first, second in ((m[2 * k], 16, 12), (m[2 * k + 1], 8, 7)):
                s[a] = (s[a] + s[b] + word) & WORD
                s[d] = rotate(s[d] ^ s[a], first)
                s[c] = (s[c] + s[d]) & WORD
                s[b] = rotate(s[b] ^ s[c], second)
        m = [m[i] for i in PERMUTATION]
    return struct.pack("<4I", *(s[i] ^ s[i + 8] for i in range(4))).hex()


def chunk(rank, number, data):
    return b"C" + struct.pack("<III", rank, number, len(data)) + data


def batch(items):
    return b"RCU1" + b"".join(items)


def is_chunk(item):
    return item.startswith(b"C")


def key_of(item):
    """A chunk's rank and number."""
    return struct.unpack_from("<II", item, 1)


def data_of(item):
    return item[CHUNK_HEAD_BYTES:]


def items_of(body):
    at = 4
    while at < len(body):
        size = DECLARATION_BYTES
        if is_chunk(body[at : at + 1]):
            size = CHUNK_HEAD_BYTES + struct.unpack_from("<I", body, at + 9)[0]
        yield body[at : at + size]
        at += size


def capture(binary, words):
    """The header and items that `generate` uploads, caught by a mock server."""
    header, items = {}, set()

    class Mock(http.server.BaseHTTPRequestHandler):
        protocol_version = "HTTP/1.1"

        def log_message(self, *_):
            pass

        def reply(self, status, it):
            body = json.dumps(it).encode()
            self.send_response(status)
            self.send_header("Content-Type", "application/json")
            self.send_header("Content-Length", str(len(body)))
            self.end_headers()
            self.wfile.write(body)

        def do_GET(self):
            if "/v1/" not in self.path:
                return self.reply(200, True)
            self.reply(404, {"kind": "not_found", "cause": "a mock", "cure": None, "refusal": None})

        def do_POST(self):
            body = self.rfile.read(int(self.headers["Content-Length"]))
            if self.path.endswith("uploads"):
                header.update(json.loads(body)["header"])
                places = {"server": "mock", "collectors": [], "copysets": 0, "group_ranks": 16}
                return self.reply(200, {"id": 1, "sealed": False, "copies": 3, **places})
            if self.path.endswith("seal"):
                return self.reply(200, {"sealed": False, "waiting": "a mock"})
            found = list(items_of(body))
            items.update(found)
            chunks = sum(map(is_chunk, found))
            self.reply(200, {"chunks": chunks, "declarations": len(found) - chunks})

    with http.server.ThreadingHTTPServer(("127.0.0.1", 0), Mock) as mock:
        spawn(mock.serve_forever, 0.05)
        env = {**os.environ, "RIPPLECAST_URL": f"http://127.0.0.1:{mock.server_port}"}
        command = [binary, *words.split(), "--name", "x"]
        done = subprocess.run(command, capture_output=True, timeout=240, env=env)
        mock.shutdown()
    assert items, done.stderr
    return header, sorted(items, key=lambda item: (item[0], key_of(item)))
