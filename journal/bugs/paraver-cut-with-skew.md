# A cut Paraver trace with skewed clocks lost its collectives

**Found by** a tester of the fixes (a model) that had not written the code. The [lining up of cut traces](paraver-cuts-mispaired.md) brought it in, and no release had it.

**Showed as** allreduces that were not linked when clocks differed by a third of a turn, and were mispaired at a whole one.

**Cause.** The times of different nodes were trusted to a hundredth of a turn.

**Fix.** Where two members wait for each other, a shift counts if any one offset of their clocks makes all its pairs causal. If several do, those remain in which the two leave most nearly in step, and then the smallest offset decides, if it is at most half the next.
The offset alone was tried first, and failed at a skew of one whole turn.

**Test.** `extrae::a_cut_trace_is_lined_up_though_its_clocks_differ_by_turns`.

**Cost.** A sort of at most 129 shifts for each member.
