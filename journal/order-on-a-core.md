# An order on each core

**Problem.** Beside 200 running jobs, [the main job took 3 to 11 times its quiet time](centre-on-300-machines.md), although the median machine was only 61% busy.

**The question for real machines.** With each server carrying a centre's load, is a what-if within twice its quiet time once looks step behind it, and where does the rest of a core go?
One machine cannot say: its loopback costs a tenth of a real network, and its cores are shared with other programs. 44 one-core servers with 106,000 ranks carry the same load each.
