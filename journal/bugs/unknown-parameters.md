# Calls ignored what they did not know

**Found by** a tester of the clients and a tester of faults (models) that had not written the code.

**Showed as** a deleted run after `DELETE ...?dry_run=true`, a tolerance for 1% after `?slowdown_percent=50`, and uploads whose misspelt fields were dropped.

**Cause.** Each route refused unknown parameters by its own type, so a route with no parameters, or a lenient type, refused none.

**Fix.** One layer checks every call against its OpenAPI description: a parameter that is not in it is refused with those that are, and so
is a body on a call that takes none, unless it is `{}` or `null`. An upload's request and header refuse unknown fields.

**Test.** `description::every_call_refuses_what_it_does_not_know`, which takes its calls from `/openapi.json`.

**Cost.** A program that sent stray parameters now gets 400, as the manual always said. That includes `/healthz` and `/metrics`.
