# Python's frames dropped fields

**Found by** a tester (a model) that had not written the code. `findings().attrs` had `doubt` and `hang` as None for a sound job, and lacked the keys just when there was one. `layout` had no `scenario`, and `advise` no `not_paying`. **It is fixed.**

**Cause.** Every list and dict was dropped unless a list of short fields named it, so each new field was lost by default.

**Fix.** All fields are kept but the frame's own rows, and the tables that another method gives. A certificate file that cannot be read now raises `ripplecast.Error` too.

**Test.** `test_attrs_have_every_field_but_the_rows` in `python/tests`.
