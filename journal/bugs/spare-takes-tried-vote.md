# A new voter took a refused folder's vote, and all voters then dropped their logs

**Found by** the developers (models), in simulation, with the test of [refused-take-over-wins-later](refused-take-over-wins-later.md).
Two tries on seven real processes did not show it. There the refused server exits once a majority has turned it down, while the simulated one answers on.

**How it showed.** One of seven servers had a folder that was tried with `--take-over`, and was refused. The others went on, but no spare could take its seat.
After their next restart none became ready.

**Cause.** A spare that is made a voter first takes the highest vote of the voters that it knows. With no log it sees no second history, so it took the trial's vote, which is of a later reign.
It then followed no real leader. At the next start the real voters asked it in turn, took that vote for a take-over, and dropped their logs.

**Fix.** As a server checks its disk, it ignores the answer of an only voter of a later reign whose folder was moved or copied and has not led since. Servers with a log already refused that one.

**Not checked.** What a spare makes of a refused folder that was tried without `--take-over`. By reading, it can take that one's term, which costs no log.

**Test.** `partings::a_folder_that_was_tried_with_a_take_over_...` in `crates/control`, on 7 servers. It failed before, with and without the fix that it was written for.

**Cost.** None is known.
