# A power loss lets one upgraded server take over (open)

**Found by** a tester (a model) that had not written the code. One server of three runs the new release, and all three lose power. In 9 of about 115 tries the new release then did the work, and rebuilt the graphs. Back on the old release, status says "Healthy", and `why` and `run` fail with "upgrade this server". `cluster recover` always has that effect. It was not seen in 37 tries with five servers.

**Cause.** `is_gone` in `control/src/catalogue/releases.rs` hands the work over at any instant in which no old server is marked alive. After a power loss, a new leader marks the others down before they enter again.

**No fix has been tried yet.** The likeliest hands over only once the old servers are upgraded, forgotten or a minority.

**No expected failure.** It needs the binary of an earlier release, which CI does not have.
