# The pages left their reader stranded

**Found by** a tester of the pages (a model) that had not written the code, in Chromium.

| What showed | Cause | Fix |
|---|---|---|
| On `#/nodes`, Sign in never showed the form | Only a failure of a whole view led to it | A failure of any part does |
| Compare and Show sent nothing the second time | The address did not change | Going to the address that is shown shows it anew |
| Older gave a blank screen | The page kept its height and place, as for a zoom | Each page of a list is a place of its own, and a view gives up a height that leaves the screen empty |
| After `ui`'s token was revoked, a field that could not work | The gateway passed the refusal on as if the token were the browser's | It says to start `ui` again |
| A live view dropped the keyboard and the selection | It was made anew, and only controls with ids were found again | `place.js` finds both again |
| A zoom to the origin's cell cut the origin off | The map spanned its ranks' waits, and an origin does not wait | It spans the origin too |
| A sweep's refusal marked no field, and stayed once it was mended | Only some wordings were matched to the sweep, and nothing hid the notice | What fits no other field is the sweep's, and an edit hides the notice |
| "Another network" halved the bandwidth | Its example had both settings | It starts with the latency alone |

The tests are in `again.mjs`, `states.mjs`, `form.mjs` and `outages.mjs`, under `cli/tests/browser`. All of the first two files fail on 0.5.0.

**Cost.** Not measured. A zoom to the origin's cell asks for its map twice.
