# A file's time was replayed after its wait's messages

**Found by** a tester of the clients and connectors (a model) that had not written the code.

**Showed as** 80 ms in a range of 76 to 180 for a true 40, from `--network latency=+1ms`, where a wait ended a write of 10 ms and a small exchange. A slower sender was predicted to cost 27%, and cost nothing.

**Cause.** What a call's edges leave over comes after them. That is right if the message was slow. A file runs beside the messages, and hides their delay.

**Fix.** [The two give the same rows](waitall-hides-file-wait.md), so the figure stays and the range holds both. At the low end, a file call that long outlasts its messages ends with those or after its whole length, whichever is later.
Where such waits stay communication, every scenario's range widens by their time.

**Not chosen.** A figure without the edges would lose a sender's stall. One with the file's time before them needs two entries for one event.

**Test.** `combined::the_range_holds_that_a_write_hides_a_later_sender_and_that_a_loop_of_tests_is_for_the_write` in `crates/cli`.

**Cost.** Windows with such a call get a tile for the low end, and no template. Not measured.
