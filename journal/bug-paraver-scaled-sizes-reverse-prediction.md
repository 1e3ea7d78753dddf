# Extrae's scaled sizes are read as bytes (open)

**Found by** a tester of the clients and connectors (a model) that had not written the code.

**Showed as** 12 ms saved at half the bandwidth, where 12 are lost, in a made-up file.

**Cause.** With `EXTRAE_MPI_SIZE_UNIT`, Extrae scales sizes as it traces. Its source uses that variable in no other place, so neither the `.prv` nor the `.pcf` says so. Such a trace is also that of small messages on a slow network.

**No fix was tried.** It needs a flag for the unit, and a refusal where the fitted bandwidth is too low to believe.

**Expected failure.** `tests/known_issues/cluster/paraver-scaled-sizes-reverse-prediction.py`.
