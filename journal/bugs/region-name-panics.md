# A region's name was read as settings

**Found by** two testers (models), of the runs and of the clients, that had not written the code.

**How it showed.** With a region such as `advance(dt=1, step=2)`, `why` and `stalls` gave 400 or panicked, and `run` refused the flags of
`diagnose`.

**Cause.** A mend was printed and parsed again, and the text form had no quotes.

**Fix.** Mends pass as settings by name. A value that would not be read back as it is gets printed as a JSON string, which flags now take,
in sweeps too. Mends no longer trim a region's path, and `only` prefers an exact match.

**Test.** `a_region_whose_name_looks_like_settings_is_blamed_and_mended` in `crates/cli`, and
`any_name_is_read_back_from_the_words_that_give_it` in `crates/sim`.

**Cost.** In a flag, a name that itself begins and ends with a double quote must now be quoted.
