# One small server had every changed graph refused

**Found by** a tester (a model) that had not written the code. With servers of 2 GiB, 2 GiB and 384 MiB, every `--overlap`, `--drop`, `--merge` and `--place` was refused for good. So were questions about a published one, and an accepted run failed after a restart.

**Cause.** A survey asked the tiles' holders whatever their memory, and took one's refusal as final.

**Fixed.** It asks only servers that have room for an edit, and those that are known to be slow last. A server's refusal is final only if no member has the room. A run counts the edit in what its workers need.

**Cost.** The small server's windows are fetched by another.

**Test.** `capacity::a_small_holder_leaves_changed_graphs_to_the_others`.
