# Faults of the web view

**Open.** Found in Chromium by a tester (a model) that had not written the code, on 0.4.0. No fix has been tried.

- During a large upload, "The cluster needs attention" comes and goes and moves the Cancel buttons. The upload shows no progress.
- The map's cells are by each rank's own step, and are drawn as a span of time. So a cell can say 51.9% waiting, and open an answer of 3.1%.
- A click on a short wait in the map of ranks explains another, longer one, and loses the zoom.
- When the majority is lost, a minute passes before a page says so, and `ui` cannot be started.
- A suggested jitter can stay in a form after it was left. A server's refusal marks no field.
- A what-if on a second step group has no figures for that group.
- A name of 126 characters makes columns overlap, and in a narrow window a new answer appears out of sight.

**Expected failure.** None.
