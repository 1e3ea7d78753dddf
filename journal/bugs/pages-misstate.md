# The pages misstated runs and traces

**Found by** a tester of the pages (a model) that had not written the code, in Chromium.

| What showed | Cause | Fix |
|---|---|---|
| A sweep showed only its first value for a second step group | A run kept each timeline's steps for the main group alone | It keeps all groups'. Older runs and reports say which figures are the first timeline's |
| The lists said 0% for a run that was 50% longer | They had only the main group's mean step | They have the whole run too, as does `runs` for such a job |
| What a mend removes was "Slower by" | One label served every `by` | It has its own |
| Another group's nodes read "0 ns" | A mean over no ranks was 0 | The map leaves them out |
| A stall's "Lost" differed from its sentence | The column was the step's or the wait's excess, and the sentence the origin's | The column says what it is of |
| A cell with no waiting explained another wait | The page asked about that time anyway | It says that the rank did not wait there |
| "No fault" stood above a listed stall | A diagnosis goes by gains, and the list by what stands out | A diagnosis with no fault is followed by the stalls that it does not cover |
| An expired job "gets its first run by itself" | One sentence served all states | Each has its own |
| A killed job's trace only "does not exist" | The page knew nothing of spools | It names the import. It cannot know the spool's path |
| Stuck and dead jobs read "uploading" | An open trace does not tell whether its job moves | They read "open", and lead to the view that tells |

The tests are in `states.mjs` and `form.mjs`, under `cli/tests/browser`. All of the first file fail on 0.5.0.

**Cost.** Not measured. A run with seeds or a sweep stores its other groups' step durations too, and its overview asks one more question for each group.
