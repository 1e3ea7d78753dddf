"""A cluster whose disks and links can fail. It needs network and mount namespaces of its own."""

import contextlib
import fcntl
import mmap
import os
import resource
import shutil
import struct
import subprocess
from pathlib import Path

from cluster import Cluster
from tools import sh, until

# In the order of knobs.c.
DISK_KNOBS = ["sync_ms", "io_ms", "hang", "fail_write", "fail_read", "fail_sync"]
KNOBS = [*DISK_KNOBS, "clock_s"]
DISK_SIZE = "700M"
# The firewall tells servers apart by their Unix groups.
FIRST_GROUP = 5000
LOOP_MAJOR = 7
EXT4_IOC_SHUTDOWN, NO_LOG_FLUSH = 0x8004587D, 2
RULES = """table ip audit
flush table ip audit
table ip audit {{
chain marks {{
type filter hook output priority 0
{marks}
}}
chain cuts {{
type filter hook input priority 0
{cuts}
}}
}}
"""


class FragileCluster(Cluster):
    """Each server has an ext4 disk, which is held in memory. Cuts drop real packets."""

    def __init__(self, *args, **options):
        assert os.getpid() == 1, "run.py starts a trial in namespaces of its own"
        super().__init__(*args, **options)
        self.rules, self.knobs, self.images = {}, [], self.folder / "images"
        self.images.mkdir()
        sh("mount", "-t", "tmpfs", "none", self.images)
        library, source = self.folder / "knobs.so", Path(__file__).with_name("knobs.c")
        sh("cc", "-O", "-shared", "-fPIC", source, "-o", library, "-ldl")
        for i in range(self.size):
            self.disk(i).mkdir()
            sh(
                "mkfs.ext4",
                "-qm0",
                "-b4096",
                "-i16384",
                "-Jsize=8",
                self.images / str(i),
                DISK_SIZE,
            )
            self.mount(i)
            with open(self.folder / f"knobs{i}", "wb+") as file:
                file.truncate(4096)
                self.knobs.append(mmap.mmap(file.fileno(), 4096))
                self.variables[i].update(LD_PRELOAD=library, KNOBS=file.name)
        self.set_firewall()

    def start(self, i):
        super().start(i, group=FIRST_GROUP + i)

    def mount(self, i):
        sh("mount", "-o", "loop,discard", self.images / str(i), self.disk(i))

    def cut_power(self, *servers):
        """Kills servers, and drops whatever their file systems had not made durable."""
        self.kill(*servers)
        for i in servers:
            fd = os.open(self.disk(i), os.O_RDONLY)
            assert self.disk(i).is_mount() and os.major(os.fstat(fd).st_dev) == LOOP_MAJOR
            fcntl.ioctl(fd, EXT4_IOC_SHUTDOWN, struct.pack("I", NO_LOG_FLUSH))
            os.close(fd)
        for i in servers:
            umount = ["umount", self.disk(i)]
            assert until(
                lambda it=umount: not subprocess.run(it, capture_output=True).returncode, 20
            )
            self.mount(i)

    def fill(self, i, left_bytes):
        assert self.disk(i).is_mount()
        with open(self.disk(i) / "filler", "ab", buffering=0) as file:
            for size in (1 << 24, 1 << 20, 1 << 16, 4096):
                with contextlib.suppress(OSError):
                    while shutil.disk_usage(self.disk(i)).free - size >= left_bytes:
                        os.posix_fallocate(file.fileno(), os.fstat(file.fileno()).st_size, size)

    def unfill(self, i):
        (self.disk(i) / "filler").unlink(missing_ok=True)

    def turn(self, i, **knobs):
        for name, value in knobs.items():
            struct.pack_into("i", self.knobs[i], 4 * KNOBS.index(name), value)

    def limit_descriptors(self, i, spare):
        """Leaves a running server so many more than it has open, or with None all."""
        with contextlib.suppress(OSError):
            if self.up(i):
                pid = self.processes[i].pid
                most = resource.prlimit(pid, resource.RLIMIT_NOFILE)[1]
                limit = most if spare is None else len(os.listdir(f"/proc/{pid}/fd")) + spare
                resource.prlimit(pid, resource.RLIMIT_NOFILE, (limit, most))

    def release(self, i):
        """Ends whatever holds a process up."""
        self.turn(i, **dict.fromkeys(DISK_KNOBS, 0))
        self.limit_descriptors(i, None)
        self.resume(i)

    def cut(self, callers, called, action="drop", both_ways=True):
        """Applies an nft action to the packets of connections that `callers` opened to `called`."""
        if callers and called:
            self.rules[tuple(callers), tuple(called)] = action
            if both_ways:
                self.rules[tuple(called), tuple(callers)] = action
        self.set_firewall()

    def isolate(self, servers, action="drop"):
        self.cut(servers, [j for j in range(self.size) if j not in servers], action)

    def heal(self):
        self.rules.clear()
        self.set_firewall()

    def set_firewall(self):
        def listed(numbers):
            return "{" + ",".join(map(str, numbers)) + "}"

        marks = "\n".join(
            f"meta skgid {FIRST_GROUP + i} ct state new ct mark set {i + 1}"
            for i in range(self.size)
        )
        cuts = "\n".join(
            f"ct mark {listed(i + 1 for i in callers)} "
            f"tcp {side} {listed(self.ports[j] for j in called)} {action}"
            for (callers, called), action in self.rules.items()
            for side in ("dport", "sport")
        )
        sh("nft", "-f", "-", input=RULES.format(marks=marks, cuts=cuts).encode())
