# Files were misread without a word

**Found by** a tester (a model) that had not written the code.

## Topologies and host maps

**How it showed.** A comment that ended in a backslash swallowed the next switch. A node under two leaves sent other nodes' messages through the wrong switch. A byte order mark became part of a map's first host, which added a node.

**Cause.** Lines were joined before comments were dropped. A switch divided its hosts into branches, which a node on two leaves does not allow. Files were taken for plain UTF-8.

**Fix.** Comments go first, as in Slurm. A path goes through a switch if a shortest one between its two hosts does. The commands decode a file by its byte order mark, or else as UTF-8, or else as Latin-1, and both readers drop a mark that comes over HTTP.
`diagnose` says so if a topology lacks one of the job's hosts, where it was silent.

**Tests.** `topology::tests` in `crates/trace`, where a property compares random networks with a search of all paths, and `changes::a_host_map_or_a_topology_is_the_same_in_any_encoding` in `crates/cli`.

**Cost.** A topology in which a switch lies below itself is now refused.

## Parquet

Those cases have [a page of their own](parquet-is-misread.md).
