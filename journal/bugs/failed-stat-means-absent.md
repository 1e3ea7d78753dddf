# A failed `stat` was taken for a file that is not there

**Found by** a tester of the seams between features (a model) that had not written the code.

## A restore

**How it showed.** After one I/O error on the latest manifest, `cluster init --from` restored the backup before it, and `--check` passed a damaged one. Both exited with 0.

**Cause.** `object_store` lists a folder without the entries whose `stat` fails.

**Fix.** Folders of backups have code of their own, in which any failure is an error. Even "no such file" counts only once the folder no longer lists the name.

**Test.** `backups::meddling::after_any_failed_call_a_restore_…` in `crates/cli` fails each file call of a restore in turn.

**Cost.** Not measured. The manifests are listed twice.

## A spool

[Its own entry](collect-erases-only-copy.md) tells of `slurm collect`.

## `access setup`

One failed stat made it replace the secret, or the authority and its only key. Now only "not found" is absence, a link that leads nowhere is not, and a key that is still there is kept even without its certificate.
`failed_looks::access_setup_keeps_the_secret_and_the_authority_whichever_call_fails` fails each of its stats, opens and renames in turn. It costs three more stats. [OTF2 archives](otf2-io-error-changes-the-trace.md) had the same fault.
