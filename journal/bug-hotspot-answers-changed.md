# `hotspot`'s answers changed during speed work (unconfirmed)

**Found by** the model that did that work, which suspected a rounded threshold.

On 0.5.0, `hotspot --ranks 4096 --steps 60 --seed 7` with a stall gives the same `diagnose`, `stalls`, `why` and `--mend of=all` digest in a home and on 7 servers, and names the stall.
So there is no wrong answer for a test to show. The change has not been bisected.
