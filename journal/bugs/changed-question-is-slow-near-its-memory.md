# A question about a changed graph is slow near the memory that it names (open)

**Found by** a developer (a model), who ran [the tester's case](changed-graphs-pass-memory.md) with the least `--memory` that admits it.

**Seen.** `why` about an `--overlap` of 65,536 ranks is refused below `--memory 1728MiB`. With 1,730 MiB, three servers on four busy cores gave no answer in 90 s. One peaked at 1,927 MiB, which is within the safe hard limit of 2,306. One server of 1,730 MiB gave none in 150 s, after 234 s of CPU and with a peak of 1,590 MiB. With 4 GiB it answered after 18 s of CPU.

`steps` and `waits` shared that estimate, and so were refused where 0.7.0 had answered.

**Causes.** The first guess was that the question outgrew its estimate and lost its cached windows. It did neither.

- Past seven eighths of `--memory`, the server gave back its spare pages every 25 ms, on each thread of two pools. All that it held was in use, so that freed nothing. In a profile it was over half of the CPU.
- A shortage kept three edits. The job has four kinds of window, and `why` goes through them many times, so each pass made each edit again.

**Fix.** A question that tries changes reserves the edits of all kinds of window, up to eight.
`steps` and `waits` reserve one edit and its making, and three where those fit. Their refusal names the memory for three.

| `why` at 65,536 ranks, near the memory that it names | CPU | With 4 GiB |
|---|---|---|
| Before | 143 s | 15 s |
| With all edits kept | 76 s | 18 s |
| And with fewer tries at shedding, which was undone | 20 s | 14 s |

Each ran once, with unoptimised builds on a busy machine. At 16,384 ranks, `steps` needed `--memory 529MiB` and now needs 294, where 0.7.0 needed 266.

**Undone.** Repeating a try at shedding only after a growth by a 32nd of `--memory`, or after a second, killed servers. With it, the *run* of `--overlap share=50%` at 65,536 ranks took servers of `--memory 1GiB` past the safe hard limit of 1,365 MiB, in five of five tries that ran long enough.
Without it they peaked at 1,212 to 1,240 MiB in three, and before these fixes at 1,273 to 1,331. So that run passes `--memory` in any case, with little margin, which has not been traced. Neither has an expected failure.

**Cost.** `why` and `diagnose` name 7% more memory. With room for only one edit, `steps` takes several times as long, as in 0.7.0. A job with over eight kinds of window still edits each in each pass.

**Tests.** `reshaped::tests::a_question_of_many_passes_keeps_all_edits_and_one_of_a_single_pass_needs_one` in `crates/server`.
