"""Time, threads and commands."""

import hashlib
import json
import os
import subprocess
import threading
import time
from concurrent.futures import ThreadPoolExecutor

START = time.monotonic()
NEVER = float("inf")


def now():
    return time.monotonic() - START


def say(*words):
    print(f"[{now():6.1f}]", *words, flush=True)


def sh(*words, **more):
    return subprocess.run(words, check=True, capture_output=True, **more)


def pmap(f, items, threads=8):
    with ThreadPoolExecutor(threads) as pool:
        return list(pool.map(f, items))


def spawn(f, *args):
    thread = threading.Thread(target=f, args=args, daemon=True)
    thread.start()
    return thread


def until(f, seconds, pause=0.1):
    """The first true value of `f`, or its last one."""
    end = now() + seconds
    while not (value := f()) and now() < end:
        time.sleep(pause)
    return value


def digest(it):
    data = it if isinstance(it, bytes) else json.dumps(it, sort_keys=True).encode()
    return hashlib.md5(data).hexdigest()


def unique(prefix=""):
    return prefix + os.urandom(6).hex()
