# The cut of a coupled job keeps receives without their sends (open)

**Found by** the judge, on seeds 130000000..130004999. Seed 130003201 is killed during a coupling. `stalls` lists a loss in its receives that "the trace cannot tell", where they waited for a slow node.

**Cause.** The quicker model's last step is not complete, and is cut off with its sends. The other model's step with the receives is kept. The health report warns of the unmatched messages.

**No fix was tried.**

**Test.** The expected failure is `judged::cut_coupling_loses_its_sends`.
