# Setups at one time left keys that did not match

**Found by** a tester of the operator's tools (a model) that had not written the code.

**Showed as** `KeyMismatch` or `BadSignature` at a server's start, after several `access setup` had all exited with 0.

**Cause.** Five files were checked and replaced one by one, with no lock.

**Fix.** A setup holds `setup.lock`, and a starting server shares it while it reads the key and the certificate.

**Test.** `access::setups_at_one_time_leave_files_that_belong_together`.

**Cost.** The folder's file system must support locks, as a data folder's must.
