# `hotspot`'s answers changed during speed work (no bug)

**Found by** the model that did that work, which suspected a rounded threshold.

**Cause.** Commit 7d477682 rounds the least delay of a job with a whole epoch to five bits, so that it stays as a running job grows.
We built that commit and its parent. On `hotspot --ranks 256 --steps 2500 --seed 7` with a stall of 300 ms, `least_ns` went from 464,871 to 458,752, the scatter's share from 13.01% to 13.06%, and the stall's excess by 2 ns.
`--mend of=all` got another digest with the same length. Nothing else in `diagnose` changed. With 4,096 ranks and 60 steps, both builds gave the same digests.

So the change was meant, and neither answer is wrong. No other commit of that work was tried.
