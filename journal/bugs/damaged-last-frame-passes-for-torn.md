# Damage in a spool's last frame passed for a torn end

**Found by** a tester of the fixes (a model) that had not written the code, by reading.

**How it showed.** With one bit flipped in a file's last frame, a partial import left the frame out without a word. By reading, `slurm collect` then removed the file.

**Cause.** A file counted as torn wherever no sound frame followed.

**Fix.** It is torn only as a kill or a power loss leaves it: the frame is cut short, or a sector of it is all zeros. A frame that is sound but for its length is damaged too. A damaged file is refused and kept, with the byte at which to cut it.

**Tests.** The agent's `a_file_cut_or_damaged_anywhere_is_refused_or_gives_its_whole_chunks` now demands a refusal for a flipped bit in any byte. `the_zeros_that_a_power_loss_leaves_are_a_torn_end` has the other side.

**Cost.** A file system that leaves old bytes after a power loss needs a `truncate` by hand.
