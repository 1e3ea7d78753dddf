"""A placement needs more nodes than the job had, and its host file invents them with no word."""

from pathlib import Path

from kit import Job, Rank, ask, command, conclude, halos, packed, write

job = Job(8, halos(Rank.ring), packed(4))
run, hosts = ask(job.rows, "run", "--place", "per-node=2"), write("hosts", [])
done = command("export", run["run"], "--format", "hostfile", "-o", hosts)
assert done.returncode == 0, done.stderr
text, said = Path(hosts).read_text(), " ".join([done.stdout, done.stderr, *run["notes"]])
untold = sorted(name for name in set(text.split()) - {"n0", "n1"} if name not in said)
conclude(not untold or "#" in text, "only the job's hosts, or a word on the others", untold)
