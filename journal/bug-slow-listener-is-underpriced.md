# A slow rank with a listening thread is priced too low

**Found by** a tester (a model) that had not written the code. **It is open,** and 0.6.0 has it too.

**It shows** in a halo exchange whose messages a second thread receives. Of three ranks with 20 ms of work, one has 30. Sharing that gains about 167 ms in 25 steps, and `diagnose` gave 0.1 to 8.5 ms.

**Cause.** The slow rank's listener hears in the middle of its work. Every replay makes the rest of the work wait for that message, though the main thread needs it only after its own send.
[The two readings of a range](bug-threads-and-settings-misread.md) differ only in what came before the message.

**What was done.**

- The work before the message was named after the listener's call, and the rest after the main thread's. So even ranks got findings of 20% and 34% of the run, and a stall of 400 ms was told as 380 ms that may have been a wait.
  Both parts now have the main thread's name. The even job has no finding, and the stall is 400 ms of compute.
- The slow rank then had no finding, since its replay gains nothing, and `diagnose` denied any fault. It now gives the doubt `listening`, with the rank and its excess.

**Not tried.** The low end of a range could put such a message's edge after the rank's next send.

**Tests.** `waits::work_has_one_name_whether_or_not_a_listener_hears_during_it` in `crates/timeline`, and in `crates/blame` `listening::a_slow_rank_whose_listener_always_hears_first_is_not_denied`.
The expected failure is `listening::the_range_holds_what_a_slow_rank_with_a_listener_gains`.
