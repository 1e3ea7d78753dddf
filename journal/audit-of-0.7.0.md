# The audit of 0.7.0

## The question for separate machines

Above 64 servers, reads go through relays and a slow leader is no longer replaced. The audit's scenes have at most seven servers, which share one kernel and one clock.
Do clients' records keep the promises on 72 machines in three zones, through power losses, one-way cuts, lost packets, slow and full disks, wrong clocks and a lost zone?
And can such a cluster of 0.6.0 be upgraded under load with no failed call? One machine cannot give 72 servers a core, a disk and a clock each. 72 is the smallest round size past the relays' that three zones share evenly.
