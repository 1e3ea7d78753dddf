"""A rank makes two million calls while its agent is stopped, and the rest of its recording is lost.

In the control it makes 200,000.
"""

import os
from pathlib import Path

import kit

PROGRAM = """
#include <mpi.h>
#include <signal.h>
#include <stdio.h>

int main(int argc, char **argv) {
  int agent;
  MPI_Init(&argc, &argv);
  if (fscanf(fopen("agent.pid", "r"), "%d", &agent) != 1) return 1;
  kill(agent, SIGSTOP);
  for (int left = CALLS; left--;) MPI_Send(0, 0, MPI_INT, MPI_PROC_NULL, 0, MPI_COMM_WORLD);
  kill(agent, SIGCONT);
  return MPI_Finalize();
}
"""


def check():
    kit.compile_job(PROGRAM, CALLS=200_000 if kit.CONTROL else 2_000_000)
    Path("agent").write_text(f'#!/bin/sh\necho $$ > agent.pid; exec {kit.BINARY} "$@"\n')
    os.chmod("agent", 0o755)
    reply = kit.cli(f"record --name t -- {kit.MPIRUN} -n 1 env RIPPLECAST_AGENT=./agent ./job")
    assert reply.status == 200 or b"--partial" in reply.body, reply
    return reply.status == 200, "a whole trace", reply


kit.main(check)
