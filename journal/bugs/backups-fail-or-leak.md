# Backups failed on small faults, and failed ones kept their space

**Found by** three testers (models) that had not written the code.

| How it showed | Cause | Fix |
|---|---|---|
| One bad sector failed every later backup | Any read error ended the command | A file that gives an I/O error three times is damaged, and is copied again |
| One broken connection failed a backup, and so did a server with no bulk delete | `object_store` deletes by a POST, which it does not repeat, and reads listings outside its retries | Plain deletes, and bodies are read inside the retries |
| A foreign key with `//` failed every command | `object_store` refuses the whole listing | The listing is signed by that library and parsed here. It also fails if it is cut short with no token to go on, or is a proxy's page |
| Damage with an earlier time was not mended | A time was compared only with the manifest's | Each page has a hash of its bundles' sizes and times |
| A failed backup stopped `--keep` for a day | Its mark stayed | It replaces the mark by one that says "failed" |
| What a killed backup was writing stayed for ever | Listings hid such files | They are listed, and `--keep` frees them |

A killed backup still holds the space for a day, since nothing tells it from a paused one.

**Tests.** `backups::keep` and `backups::odd_bucket` in `crates/cli`.

**Cost.** Not measured. A backup lists all objects twice, and a check or restore once. One changed time has the whole page read back.
Manifests of 0.5.0 have no such hashes, so the first backup after one reads everything back, as `--verify` does.

**The audit's check of increments.** It had been made to skip backups during which a large job was deleted, since those reported more `copied_bytes` than `bytes`.
The report was wrong: `copied_bytes` is a part of `bytes`, and counted what was left out. It no longer does, and the check covers every backup again.
