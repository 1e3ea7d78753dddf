# Some steps as GOAL could not finish

**Found by** a tester of the clients (a model) that had not written the code.

**Showed as** a schedule that LogGOPSim never ends, when a message crossed the first or last exported step.

**Cause.** Both sides of each message were written wherever they lay, so some had no partner and the rest paired up one out of turn.

**Fix.** The export already reads every chunk to learn the communicators. It now also counts each side of each channel from the
start of the trace, and keeps just the messages and collectives that all sides have within the steps. Cancelled posts take no place.
Trimmed traces and those with unmatched messages go the same way. Lining channels up by time, as import must, would only guess.

**Test.** `exports::goal_has_both_sides_of_every_message_in_any_steps`, with posts a step ahead, wildcards, cancels and a broadcast.

**Cost.** Such an export simulates its steps once more, to find each rank's first and last event. That was not timed.
