# `diagnose` printed a flag that no shell can pass

**Found by** a tester of [the fix for many regions](many-regions-stall-underpriced.md) (a model) that had not written the code.

**How it showed.** For a stall over 1,000 regions with paths of 155 bytes, one `--trim` took 163 KB. Linux allows 128 KiB in an argument. It was in
no release.

**Cause.** A clause listed any number of paths.

**Fix.** It lists about 48 KiB of them, and the rest go into further clauses.

**Test.** `the_flags_for_a_stall_over_a_thousand_long_paths_fit_a_command_line` in `crates/blame`.

**Cost.** None. A whole command still has the system's limit, usually 2 MiB.
