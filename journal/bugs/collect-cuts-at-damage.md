# `slurm collect` cut a spool at damage, and erased it

**Found by** a tester of the operator's tools (a model) that had not written the code.

**How it showed.** After one flipped bit in a killed job's file, it imported 81 of 391 steps, said nothing, and removed the spool.

**Cause.** A partial import took any damage for the torn end that a power loss leaves. A flipped length looked like a file that was cut off.

**Fix.** Where reading stops, the rest of the file is searched for a sound frame. If there is one, or the rest is over 32 MiB, the import is refused before it seals
anything, and says where to cut the file.

**Test.** The agent's `a_file_cut_or_damaged_anywhere_is_refused_or_gives_its_whole_chunks` now demands that no flipped bit silently costs a chunk.

**Cost.** One more read of a torn end. It was not timed.
