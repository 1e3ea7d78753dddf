# The centre on 300 machines

**The question.** Reads now go through relays, jobs have small crews, and `watch` diagnoses excerpts in memory. Local loads are too light to fill a leader, and one machine has a tenth of the cores that 120 million events a second need.
Does the leader stay idle, how soon are faults named, and what does the hour's main job take beside them?
