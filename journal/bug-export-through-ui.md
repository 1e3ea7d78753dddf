# An export through the port of `ui` blamed the release

**Found by** a tester of the core (a model) that had not written the code, as a lead.

**Showed as** 500 and "use the same release".

**Cause.** That port passes on the pages' calls, whose replies are JSON. It read the whole export, and failed to parse it.

**Fix.** It refuses at once, and names `ripplecast export`.

**Test.** `web::ui_keeps_the_embedded_server_alive_and_its_key_opens_only_what_the_pages_need` in `crates/cli`.

**Cost.** None.
