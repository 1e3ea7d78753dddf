# Servers that fail one after another are noticed ever later (open)

**Found by** a tester (a model) that had not written the code. Six of eight servers are paused in turn, with a healthy cluster in between. They are marked down after 2.2, 2.3, 3.5, 4.3, 5.3 and 6.3 s, against a promise of about 2. Uploads still go around them in 1.1 s. Pauses that are 31 s apart are all noticed in time.

**Cause.** `control/src/leader/suspicion.rs` keeps a missed probe for 30 s after its machine has answered again, and so takes past single faults for one mass silence.

**No fix has been tried yet.** The likeliest counts only misses that overlapped. It must not bring back false alarms on a busy cluster.

**Expected failure.** `repeated-pauses-are-noticed-ever-later` in `tests/known_issues`.
