# Ordinary output was called a slower network

**Found by** the judge, on seeds 130000000..130004999. Seven jobs with output in every other step had a finding of slower transfers, and `why` said the same of each such step.

**Cause.** A long step's path was compared with the usual step's, which has no output. Calls count as more work only where compute grows too.

**Fix.** Calls that the usual step lacks are more work, unless the step is long among those that have them. `diagnose` does not count such steps as lost time either.
At first a rare collective was then put down to the rank on which the path met it (132002740 and 132003939).

**Test.** Seeds 130000893, 130004714 and 130002145 of `judged::costly_faults_...`.

**Cost.** Not measured. If such calls are slower in nearly all their steps and the table has no entry for that, they too are now more work.
