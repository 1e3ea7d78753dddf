# `waits` charged a server's stall to a client

**Found by** a tester of the answers (a model) that had not written the code.

**How it showed.** An output server stalled for 900 ms. `waits` put a client first with 54 s, and gave the server 38 of
the 97 s that it had caused.

**Cause.** Only a wait shows that two ranks met. For a client that the server had never waited for, all its idle time
since the last cut counted as a delay that it passed on.

**Fix.** The account looks the late rank up in the books. An overrun that fits between its last wait and this one is
charged to it first, and only the rest is divided among its waits. A server whose work is always long is waited for each
time, so its meetings are known.

**Test.** `sums::a_servers_stall_is_charged_to_it_however_long_it_was_idle_before`.

**Cost.** `caused_ns` of a run that 0.3.0 published may move a little towards a rank that stalled. Its sum stays.
