# Import refused what a recording exported

**Found by** a tester of the connectors (a model) that had not written the code.

**Showed as** a refusal of regions 32 deep with names of 200 bytes, and of a wait for 70,000 requests.

**Cause.** The table's limits of 4,096 bytes, 65,536 parts and 4 MiB a row were tighter than the recorder's.

**Fix.** They are 1 MiB, 1 million parts and 64 MiB. A block of text grows only while it holds no whole row.

**Test.** `table::the_deepest_regions_and_longest_waits_of_a_recording_come_back`.

**Cost.** A file with no line break is refused after 64 MiB, and not 4.
