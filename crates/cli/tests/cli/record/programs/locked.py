"""Fails unless the recorder's work after each long block is done with the interpreter's lock."""

import ctypes
import time

from mpi4py import MPI

MPI.COMM_WORLD.Barrier()
for _ in range(50):
    time.sleep(0.003)
    MPI.COMM_WORLD.Barrier()
assert ctypes.c_int.in_dll(ctypes.CDLL(None), "locked_readings").value >= 50
