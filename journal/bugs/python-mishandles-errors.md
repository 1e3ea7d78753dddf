# Python mishandled errors

**Found by** a tester of the connectors (a model) that had not written the code.

**Showed as** a `JSONDecodeError` for a proxy's sign-in page, `invalid` for its 408 or 429, `unavailable` for a wrong token, a `TypeError` for a number out of the package's own frames,
and no way to give `--remove-stall`.

**Cause.** Replies were parsed outside the loop over servers, the gateway's error was thrown away, and `json.dumps` does not know NumPy's numbers.

**Fix.** A reply that no Ripplecast server made is passed over like silence, and is never saved as a file. The Rust client had the same fault, and does the same now. The gateway's error is raised as it is.
`--remove-stall` is [part of the scenario](changes-combine-wrongly.md), so Python takes it like any flag.

**Tests.** `python/tests/test_strangers.py`, `test_a_what_if_takes_numbers_out_of_frames`, `test_a_wrong_token_or_address_is_named` and `strangers::replies_that_are_a_proxys_own_...`.

**Cost.** No work is added to a call that succeeds.
