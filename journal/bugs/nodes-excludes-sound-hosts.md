# `nodes` and `diagnose` excluded sound hosts, and names that are none

**Found by** testers of reports and of clients (models) that had not written the code.

| What showed | Cause | Fix |
|---|---|---|
| The same four heavy ranks were slow in 40 jobs, and the hosts that got them twice were excluded | A host that was slower in all its work skipped the tests of load and of chance | `verdict.rs` applies both. A part of a program is a load if it was slow in half of that program's jobs on other hosts. `diagnose` spares a host whose slow ranks go on into a part of the next node |
| 10.0.3.16 gave `--exclude=10` | `diagnose` cut every name at its first dot | `trace/src/host.rs` splits names for both commands |
| Node number 4 gave `--exclude=4` | A number was taken for a name | It is never excluded, and is listed after the hosts |
| OTF2's `machine.rack1.node2` gave `--exclude=machine`, and cn05.alpha was merged with cn05.beta | The rest of a name was always dropped | It stays where it tells two hosts apart |
| NID0005 and nid0005 were two hosts | Names were compared byte for byte | Case does not count |

A first version judged those rows finding by finding, and so spared a throttled host among unevenly loaded ranks. It now goes by all findings.

One job cannot tell a slow host from heavy ranks that fill exactly that host, so `diagnose` still names it. `nodes` can, once another host has had those ranks.

A job's program and its hosts' domains follow the stored layout, where 0.5.0 does not look. A summary of 0.5.0 lacks them, so jobs of one size count as one program there.

The tests are in `cli/tests/cli/sick_hosts.rs`. The testers' scripts showed each row on 0.5.0.

**Cost.** Not measured. `nodes` sweeps the hosts twice, and a job's entry in the catalogue has about 15 bytes and its domains more. A host that is sick where other hosts often look so needs more jobs to be excluded.
