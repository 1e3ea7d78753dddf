# Extrae's scaled sizes were read as bytes

**Found by** a tester of the clients and connectors (a model) that had not written the code.

**Showed as** 12 ms saved at half the bandwidth, where 12 are lost, in a made-up file.

**Cause.** With `EXTRAE_MPI_SIZE_UNIT`, Extrae scales sizes as it traces. Its source uses that variable in no other place, so neither the `.prv` nor the `.pcf` says so. Such a trace is also that of small messages on a slow network.

**Fix.** Two truths give one file, so `import` refuses it and names `--size-unit B`, `KB` and `MB`. It does so if the largest messages are slower than any network, and no allreduce has the size of a few numbers.
Extrae rounds down, so such an allreduce has size 0 in a scaled trace, and that alone is a defect in the health report. With no sign either way, the health report says that sizes were taken for bytes, and names the flag.

**Test.** `paraver::sizes_that_may_be_scaled_are_refused_until_their_unit_is_given`, in `crates/formats`.

**Cost.** One look-up for each call that receives. It was not measured.
