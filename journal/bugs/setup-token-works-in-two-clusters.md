# The setup's token worked in two clusters (closed)

**Found by** a tester of the operator's tools (a model) that had not written the code, as the rest of [another bug](slurm-jobs-answer-for-each-other.md).

**How it showed.** Two clusters were founded from copies of one unused access folder. Both took the token that `access setup` had printed, so a change sent to the wrong one was carried out.

**Cause.** A folder counted as unused if it held no cluster's token, and so did each copy of it.

**Fix.** The setup leaves a file `unused` with what no copy shares: the host, its boot, and the device, inode and time of the secret's file. A founder that finds these unchanged,
and is the one to remove the file, lets the setup's token go on working. Every other cluster has only its own token. A lone server on a read-only folder can neither print nor write that,
so its refusal gives the command `access first-token`, which works it out from the secret.

**Not taken.** Refusing the setup's token everywhere, which breaks scripts on one machine for no further gain.

**Left.** Clusters that 0.5.0 founded keep taking the token that their admins use, until the secret is changed.

**Test.** `access::clusters_from_copies_of_an_unused_access_folder_refuse_each_others_tokens` in `crates/server`.

**Cost.** Where the servers run on other machines, a client that was given `admin.token` before `cluster init` needs it again afterwards.
