# Open MPI's list of variables stopped a job, or hid its other hosts

**Found by** a tester of the recorder (a model) that had not written the code.

**How it showed.** With `mca_base_env_list` in a file of parameters, `mpirun` refused the added `-x`. With it on the command line, other hosts were not recorded.

**Cause.** `record` widened the list only in the environment, and only with the usual delimiter.

**Fix.** It asks `ompi_info` for the list and its delimiter, under the launcher's own files and settings, and adds to the list wherever there is one.

**Test.** `record::launching::open_mpis_list_of_variables_grows_wherever_it_is_set`.

**Cost.** `ompi_info` took 0.25 s before the job, on a busy machine.
