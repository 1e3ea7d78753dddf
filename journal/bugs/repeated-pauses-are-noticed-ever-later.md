# Servers that failed one after another were noticed ever later

**Found by** a tester (a model) that had not written the code. Six of eight servers are paused in turn, with a healthy cluster in between. They are marked down after 2.2, 2.3, 3.5, 4.3, 5.3 and 6.3 s, against a promise of about 2. Uploads still go around them in 1.1 s. Pauses that are 31 s apart are all noticed in time.

**Cause.** `control/src/leader/suspicion.rs` keeps a missed probe for 30 s after its machine has answered again, and so takes past single faults for one mass silence.

**Fix.** The leader goes by the most machines that were silent at once in the last 30 s: those that missed a probe while another's was out. A mass silence counts as before, and for as long.

**Cost.** A busy cluster whose probes are missed one at a time no longer gets more patience for that. A verdict still takes two misses, with a majority's word between them.

**Test.** `reach::servers_that_are_cut_off_in_turn_…` in `crates/control`.
