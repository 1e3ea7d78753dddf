# `--delay` did nothing on a rank whose work is a gap

**Found by** a tester of runs (a model) that had not written the code.

**It showed** as 1 ms more for 301, on a table in which one rank has no compute rows. After a first fix it still did, in a step in which
the rank had blocks only outside the selected regions.

**Cause.** Whether a delay goes into a block or a gap was decided once for the whole trace, and then once for each rank.

**Fix.** The survey notes each rank's regions with compute blocks. It lists a step apart only if some selector would take one of the step's calls and
none of its blocks, but a block of another step. So output in every tenth step, in a region of its own, needs no list. Ranks that are alike share one list
in the plan. Looking ahead in the tile instead would have made the result depend on where windows end.

The lists hold for one name or path, so `--delay` refuses a list in `only`.

**Tests.** `composition::a_delay_goes_into_a_gap_on_a_rank_or_in_a_step_that_has_no_compute_block` and
`composition::a_delay_goes_before_a_call_in_a_step_whose_blocks_all_lie_in_other_regions`, in `crates/sim`.

**Cost.** A number for each rank in the plan, and a range for each run of listed steps. The survey looks at each call once more, which was not timed.
