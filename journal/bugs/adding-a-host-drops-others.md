# Adding a host dropped others from the certificate

**Found by** a tester of the operator's tools (a model) that had not written the code.

**Showed as** clients that refused running servers, after `access setup` added one host to 1,000.

**Cause.** Earlier hosts were kept up to 32 KiB, and the stated limit is 60.

**Fix.** They are kept up to the limit. Past it the oldest still go, since the Slurm recipe adds each job's hosts, and the manual says so.

**Test.** `access::adding_a_host_drops_no_other_within_the_limit`.

**Cost.** A folder that has seen many hosts has a certificate of up to twice the size.
