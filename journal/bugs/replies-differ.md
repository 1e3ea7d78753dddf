# Replies did not fit their description

**Found by** a tester of the clients and a tester of faults (models) that had not written the code, and the project's own records.

**Showed as** traces and the manual's own request that fit no schema, wrong content types, `--json` with another last digit than the reply, and
`names` for a cancelled run.

**Cause.** Two types were called `Finding`. A flattened `Option` was described as null or whole. A scenario's short spellings were not described.
Fractions were parsed fast, and not exactly. `names` never opened its run.

**Fix.** Each is mended, in the types or in `http/description.rs`.

**Test.** `description::real_requests_and_replies_fit_the_description` makes every call, and validates it with `jsonschema`. It fails for a route
that it does not call; those that remove servers, `cancel` and `owner` are checked by a refusal. Beside it are tests of `--json` and of `names`.

**Cost.** The schema of a health finding is now called `HealthFinding`.
