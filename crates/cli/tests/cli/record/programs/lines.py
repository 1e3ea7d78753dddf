"""Rank 1 loses a second in step 10."""

import ctypes
import time

from mpi4py import MPI


def physics(is_late: bool) -> None:
    time.sleep(1 if is_late else 0.005)
    MPI.COMM_WORLD.allreduce(1)  # physics


for step in range(1, 21):
    ctypes.CDLL(None).MPI_Pcontrol(7001)
    physics((MPI.COMM_WORLD.rank, step) == (1, 10))  # to physics
