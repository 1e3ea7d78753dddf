# A server that cannot tell, and what a machine is

## A wiped first server

The first server has no `--join`, so after a wipe it looks as it did at its first start. Cut off, it founded an
empty cluster: `access revoke` succeeded there while the token lived on, and published runs were "not found".
Release 0.2.0 refused only clients that said they knew of several servers.

| Option | Outcome |
|---|---|
| Found a cluster only with `--new-cluster` | Rejected. It breaks the released Slurm script and unit file, and the flag would then stay in them for good |
| A mark in the access folder | Rejected. It may be read-only, on the same disk, or absent |
| Refuse every call until a second machine has joined | Chosen. Such a cluster took no uploads anyway |

At first `--new-cluster` lifted the refusal, with a warning never to put it in a unit file. But 0.2.0 described it as
a harmless way to save 2 s, so it may well be there already, and a wiped server answered wrongly again. No flag can
carry "this is the first time". The flag now only saves the 2 s. `cluster init` lifts the refusal: it names the server
by the id that dies with its disk, and is kept only in memory, so neither a restart nor a late call repeats it.

`/readyz` stays true, since scripts wait for it before they start the second server.

The test with two servers on the wiped machine found two more faults. The pair counted as a cluster and never gave
way. Once the founder did, the other kept following it by its id, took in the old cluster's catalogue, and was
stuck in neither. `Follow` now names its cluster, and a server goes where its founder has gone.

## Containers

Each container has its own host name, so three on one host counted as three machines. They share the kernel's boot id.

| Option | Outcome |
|---|---|
| The boot id as the default name | Rejected. A wiped server is recognised by its name and folder, which a reboot would change. Virtual machines resumed from one snapshot may also share it |
| The boot id only inside containers | Rejected. A container and a server beside it on the host still count as two |
| Each server reports its boot id, and the catalogue gives a container the name of another server on that kernel | Chosen |
