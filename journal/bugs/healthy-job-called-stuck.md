# `watch` called healthy jobs stuck

**Found by** a tester of running jobs (a model) that had not written the code.

**How it showed.** A job that finished step after step was `stuck`, so the example in `watch --help` would have cancelled it.

| Trigger | Cause | Fix |
|---|---|---|
| A restart of the cluster, or full disks | 40 s of silence was `stuck` | Silence is the new state `silent`. `stuck` needs reports of the last 15 s |
| One agent died | Its silence counted as its rank's standstill, and its last counts as current | Only the waits of ranks that are heard from count. A report that others have overtaken gives no certain edge |
| An output server's long write | Any rank that waited for a standing one made the job stuck | `hang/src/progress.rs`: no rank that speaks for the job may go on. Reports now have the age of the step, and the longest step |
| A main thread that listens | Its wait always spoke for its rank | It does so only if it marks the steps, or without marks has made most of the latest calls |
| All ranks compute for long | They "held up" the job, though nobody waited | It is a pause that names no rank, also if the main thread sleeps beside threads that compute |
| A snapshot in a pause of 7 s | `diagnose` gave it a killed job's limit of 2 s | `watch` and `diagnose` call one function, which is told whether the job has ended |

By reading, a job that was suspended with its agents would have reported the whole time as a stay. Time that the agent missed no longer counts.

**Attempts.** The seeded test found that the first version of this fix called a job stuck when its slowest rank was silent beside a server's long write.
A silent rank now counts as moving for as long as the wait for it is usual.

The step's times travel as two counters that name no rank, so chunks keep their format and servers of 0.5.0 take them.

**Tests.** `planted` in `crates/agent` plays random jobs through the agents' own code, with threads, wildcards, and agents that die or lag. 3,000 seeds passed.
`watch::pulse` in `crates/server` has the faults of uploads and servers.

**Cost.** A job that is killed with its agents while it moves is `silent`, where it was `stuck`. A hang is called stuck only once it has reached all ranks.
A job without marks in which a monitor rank goes on has a `pause`, unless [its hang is proven](deadlock-beside-monitor-is-running.md). The agent reads one more file in /proc for each report. No time was measured.
