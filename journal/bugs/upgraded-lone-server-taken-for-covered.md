# A server that was alone under 0.5.0 was released with the only copies (closed)

**Found by** a tester of the operator's tools (a model) that had not written the code.

**How it showed.** A `serve --alone` of 0.5.0 was upgraded, grew by a `cluster recover` that named a new server first, and died before it had handed its data over.
`cluster status` did not list it as needed, and acknowledged chunks gave 404.

**Cause.** [Single copies were noted](only-copy-taken-for-covered.md) only as a list of one server got its second, and only under this release's rules. Those begin
once the old server has entered, which was too late. Any other server on the list also hid them: a covered one, one that a recovery had left out, or one on the same machine.

**Fix.** A recovery notes them itself, under any rules, if the catalogue had one voter or one machine. A join notes them whenever all servers that are not covered are on one machine.

Another tester (a model) found it again where the new servers ran 0.5.0, and one of those made the recovery. So a server now notes them already in the catalogue that it hands to the founder.

**Not covered.** A cluster that grows while its first server still runs 0.5.0 goes by that release's rules, since every member must replay a change alike. Upgrade before growing, or let the copying end first.

**Tests.** `orders::a_lone_servers_catalogue_...`, `a_server_that_was_alone_under_the_last_release_...`, `custody::a_count_on_one_machine_...` and `a_covered_server_on_the_list_...` in `crates/control`.

**Cost.** If a lone survivor is recovered a second time, the servers that were left out need `cluster adopt` or `cluster forget`, also if there is only one.
