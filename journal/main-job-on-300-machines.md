# The main job on 300 machines

**The question.** On one machine the first `why` no longer reads the trace again, and its cost there is mostly CPU time that 32 cores share. What is left when the
hour lies on 300 one-core machines: which parts are serial in 65,536 ranks times 8,500 steps, and does the loss table fit a server of 4 GiB?
The hour's 40 billion events do not fit one machine's disk, and the targets are for this size, so no smaller cluster answers it.
