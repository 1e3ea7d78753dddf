# Some views led nowhere

**Found by** the project's own records, and a tester of the pages (a model) that had not written the code.

**Showed as** zooms that stopped at nodes, no way to sign in again, a refusal that vanished, figures pushed off the page, labels printed over each
other, a library's words and lost backticks in errors, an error at the chain's right edge, and a lost keyboard focus.

**Cause.** A map could be narrowed only by node, and went on to ranks only below 40 million events. The sign-in form came only for a first
load that was unauthenticated, and a page kept its first error. A refresh rebuilt every control. A zoom could leave the run.

**Fix.** The heat map takes `ranks`, and one step always goes on to ranks. A token that cannot read, or no longer can, leads to the form, and
there is a button to sign out. Errors follow the latest call. Controls for cancelling outlast a refresh. Wide tables wrap their rows. A zoom stays within
its picture, and a link that goes hands the keyboard on.

**Test.** `ways.mjs`, and the first two tests of `outages.mjs`.

**Cost.** A new parameter of `heat-map`.
