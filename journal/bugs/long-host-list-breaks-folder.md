# A long list of hosts kept every server from starting

**Found by** a tester of the operator's tools (a model) that had not written the code.

**How it showed.** `access setup` with 2,048 names of 30 bytes ended with status 0, and each restart then failed on the certificate.

**Cause.** The certificate outgrew the 64 KiB of a handshake, and nothing checked that.

**Fix.** Over 60 KiB of hosts are refused before anything is written, with the advice to use a wildcard.

**Test.** `later_setups_keep_the_latest_hosts_that_a_handshake_has_room_for` in `crates/server`.

**Cost.** None.
