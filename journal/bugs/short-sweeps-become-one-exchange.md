# Short sweeps become one exchange

**Found by** a tester (a model) that had not written the code. It was in no release.

**Seen.** A recorded step has uneven work, and then eight sweeps of 8 µs with a halo after each. `--merge` promised 793 ms and `--overlap` 612, both for a true 842, and outside their ranges.

**Cause.** Each sweep was under 10 µs, and so [an instant](exchanges-are-misread.md) within one exchange that lasted the whole step.

**Fix.** The 10 µs now hold for all instants in a row together. The high end of an overlap takes instants for work, and so does that of [a merge](packing-between-swaps-spoils-a-merge.md).

**Not built.** A limit of 2 µs for each. In a real recording on a busy machine, the median between two swaps with no work was 2.8 µs.

**Cost.** A halo of many fields whose instants add up to more is several exchanges again, as in 0.7.0. The first 10 µs are still a pause: an overlap of five ring shifts with 8 µs between them gives 821 ms, up to 831, for a true 841. 0.7.0 gave 831.

**Test.** `exchanges::recorded_instants_are_work_at_the_high_end_and_if_they_add_up` in `crates/cli`.
