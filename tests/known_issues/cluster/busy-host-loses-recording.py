"""The spool's file system blocks for 5 s at the start, and the job is not recorded.

In the control it blocks for 1 s.
"""

import kit

BLOCKING = """
#include <string.h>
#include <sys/syscall.h>
#include <unistd.h>

int mkdir(const char *path, unsigned mode) {
  if (strstr(path, "/blocks") && !symlink(".", "has-blocked")) sleep(SECONDS);
  return syscall(SYS_mkdir, path, mode);
}
"""


def check():
    kit.compile_job(kit.STEPPER, IS_MARKED=True)
    env = kit.preloading(BLOCKING.replace("SECONDS", "1" if kit.CONTROL else "5"))
    reply = kit.cli(f"record --name t --spool blocks -- {kit.MPIRUN} -n 1 ./job 150", env)
    assert reply.status == 200 or b"does not answer" in reply.body, reply
    return reply.status == 200, "a trace", reply


kit.main(check)
