# A question about a changed graph is slow near the memory that it names (open)

**Found by** a developer (a model), who ran [the tester's case](changed-graphs-pass-memory.md) with the least `--memory` that admits it.

**Seen.** `why` about an `--overlap` of 65,536 ranks is refused below `--memory 1728MiB`. With 1,730 MiB, three servers on four busy cores gave no answer in 90 s. One peaked at 1,927 MiB, which is within the safe hard limit of 2,306. One server of 1,730 MiB gave none in 150 s, after 234 s of CPU and with a peak of 1,590 MiB. With 4 GiB it answered after 18 s of CPU.

**Cause**, by reading. The question takes more than its estimate, so the server keeps dropping the windows that it has cached.

**Not done.** A higher estimate would refuse more of the lighter questions that share it, such as `steps`, which 0.7.0 answered. Each kind of question needs an estimate of its own.

**Test.** None yet. It was seen only with tens of thousands of ranks.
