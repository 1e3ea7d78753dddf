# A stray comma in a list of paths selected more

**Found by** a tester of [the fix for many regions](many-regions-stall-underpriced.md) (a model) that had not written the code.

**How it showed.** `only=f0,,by=100%` also slowed all time in no region. A list that began with a quoted path was refused, against the manual. It was
in no release.

**Cause.** An empty item was read as the empty path, and a leading quote is read as that of the whole value.

**Fix.** An empty item is refused, and the empty path is written `""`. At first the manual was only told of the refusal. Now a quote is that of the
whole value only if the next setting or the end follows it, and no comma inside a quoted item ends a value.

**Tests.** `a_stray_comma_in_a_list_of_paths_selects_nothing_more` and `a_quoted_path_may_stand_anywhere_in_a_list` in `crates/sim`.

**Cost.** None.
