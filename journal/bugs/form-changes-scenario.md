# The form ran more than was asked for

**Found by** a tester of the pages (a model) that had not written the code, in Chromium.

**Showed as** +4.73% for a change that costs +0.0007%, 8 seeds for a run that had one, sweeps that the form refused, a field that
it lacked, costs that stayed at LogGPS alone, and a form that another view emptied.

**Cause.** The suggested jitter gave way only to a sweep. Noise that only a sweep made did not count as noise. A swept setting
was still required in its clause, and any number without a unit was refused. The settings of `shorten` were read from an example that
has no event.

**Fix.** The suggestion gives way to any other change. One test says whether a scenario has noise. A swept setting is not
required, and only settings with units need one. A kind's settings come from each of its forms. The costs go back with the last
LogGPS clause, and what is typed is kept until it is run.

**Test.** `form.mjs`.

**Cost.** None.
