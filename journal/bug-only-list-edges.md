# A stray comma in a list of paths selected more

**Found by** a tester of [the fix for many regions](bug-many-regions-stall-underpriced.md) (a model) that had not written the code.

**How it showed.** `only=f0,,by=100%` also slowed all time in no region. A list that began with a quoted path was refused, against the manual. It was
in no release.

**Cause.** An empty item was read as the empty path, and a leading quote is read as that of the whole value.

**Fix.** An empty item is refused, and the empty path is written `""`. The manual now says when the whole list takes quotes; that refusal stays.

**Test.** `a_stray_comma_in_a_list_of_paths_selects_nothing_more` in `crates/sim`.

**Cost.** None.
