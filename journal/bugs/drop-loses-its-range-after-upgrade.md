# A `--drop` lost its range after an upgrade

**Found by** a tester (a model) that had not written the code. After `steps` of a `--drop` run of 0.7.0, the same `run --drop` gave a figure with no range, for good.

**Cause.** The question had the scenario run again for its figures alone. Only the simulated ends tell such a run's identity from that of a run with a range. A drop's range may have no ends to simulate, so the one stood in for the other.

**Fixed.** A run omits its range only if that saves a replay. So two runs of one identity always say the same.

**Cost.** None that was measured. No identity changes.

**Test.** `reshaped::tests::a_run_for_its_figures_takes_no_range_from_a_later_one`.
