# One lost disk stopped three running servers (closed)

**Found by** the control plane's simulation, which was then changed to avoid it. A tester of clients' histories (a model) showed it on real servers.

**How it showed.** One server of three was down for 8 s, and another lost its disk. All three ran again, and waited for `cluster recover`.

**Cause.** The third of three loses its vote while it is down, so that the others can restart. The wiped server was then half of the voters.

**Fix.** Every majority of two includes both, so the remaining one has all that was confirmed, and nothing can be elected or committed without it. It now lets the lost
seat agree to whatever all other voters beside that seat agree to (`control/src/raft/vacancy.rs`), which also covers a change of voters that was half done. That takes an empty server
answering under the lost one's name, whole logs on all other voters, and a third server. The leader then gives the seats out as usual. A cluster of just two still waits for its operator.

**Not taken.** Keeping the third one's vote: then neither of the others could restart while it is down. Going on beside a voter that is only silent: both could do so at once.

**Failed at first.** The lone leader committed nothing, since it waited for most voters' clocks. The third server's clock now counts for the lost one's.

**Tests.** `simulation::a_wipe_while_another_voter_is_down_...` in `crates/control` tries 184 moments. The random simulation wipes disks beside a down voter again.

**Cost.** While there are two voters, each sends the other two more echoes a second.
