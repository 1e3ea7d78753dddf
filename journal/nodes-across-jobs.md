# Summaries, and bad nodes across jobs

[Comparing jobs](../docs/diff.md#bad-nodes-across-jobs) gives the rules. `nodes` must stay quick with 200,000 traces,
and both it and `diff` must answer after a trace's events have expired.

| Question | Chosen | Rejected, and why |
|---|---|---|
| A summary's rows | By rank and region, and by step, compressed | By node: two runs may place their ranks otherwise |
| Where each host's harm is kept | In the catalogue, with hosts as ranges in Slurm's manner | In the summary alone: `nodes` would read one blob a job |
| Which trace stands for a job | Its own, or else its latest snapshot, or else a copy of either | The largest: expiry makes its size 0, and `nodes` then forgot a stall |
| The exclude list | Two jobs, a sign that the host and not the load is at fault, and a binomial test against all hosts | Any two jobs: a host that holds the sea ice twice would be on it, and so in time would every host |

A tally of 200,000 made-up jobs takes 0.42 s in a development build, and each takes 45 bytes.
That leaves out reading the catalogue.
