# An export through the port of `ui` blamed the release

**Found by** a tester of the core (a model) that had not written the code, as a lead.

**Showed as** 500 and "use the same release".

**Cause.** That port passes on the pages' calls, whose replies are JSON. It read the whole export, and failed to parse it.

**Fix.** At first it refused at once, and named `ripplecast export`. The Python package reaches a home through this port, so it now streams the file.

**Test.** `web::ui_keeps_the_embedded_server_alive_and_its_key_opens_only_what_the_pages_need` in `crates/cli`.

**Cost.** None.
