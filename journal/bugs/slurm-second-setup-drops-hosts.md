# A second job's setup replaced the first's certificate

**Found by** a tester of the operator's tools (a model) that had not written the code.

**How it showed.** Two jobs ran `access setup` in turn before the first had started its servers. No client could reach those.

**Cause.** The manual's script gave all jobs one access folder, and a setup renewed the certificate for only the hosts
that it was given.

**Fix.** The folder lists its hosts in the file `hosts`, and a new certificate names the earlier ones too. The manual's script
also gives each job a folder of its own.

**Test.** `access::later_setups_keep_the_latest_hosts_...` in `crates/server`. It fails if earlier hosts are left out.

**Cost.** A setup no longer drops a host unless `hosts` is removed first. Beyond 32 KiB of names the oldest go, since a handshake
has a limit. A folder of an earlier release has no list, so its first setup still needs all hosts.
