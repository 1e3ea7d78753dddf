# A home's status forgot the damage that the last command had found

**Found by** a tester of the core (a model) that had not written the code.

**Showed as** a `backup` that failed on a damaged result, and then "Healthy" from every `cluster status`.

**Cause.** What is known of damage lives in memory, and a home's server ends before its audit or scrub begins.

**Fix.** A server without peers leaves an empty file beside each pack in which it finds damage. The first status of a later process checks those packs, and removes the marks of those that are sound or gone.
Other commands do not read the marks, so they behave as before. A cluster repairs damage from its peers, and after a restart of all holders finds the rest by its scrub.

**Test.** `the_status_of_a_home_names_damage_…` in `crates/cli`.

**Cost.** A status lists the packs' folder once, and reads each damaged pack, of up to 64 MiB. Not timed.
