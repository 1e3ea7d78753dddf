# `nodes` split a host by the spellings of its domain

**Found by** a tester (a model) that had not written the code. The bug came in after 0.5.0, and was never released.
cn1.lab, cn1.lab.example.org and cn1 were three hosts with one job each.

**Cause.** `nodes.rs` took any two spellings for two domains.

**Fix.** A domain whose labels begin exactly one other is short for that one.

The test is `sick_hosts::hosts_are_told_apart_by_domains_and_not_by_case_or_numbers` in `crates/cli`.

**Cost.** Not measured. A name with several domains takes one more look-up.
