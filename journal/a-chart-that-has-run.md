# A chart that has run

Date: 2027-01-10. Status: current.

**The problem.** The chart had only been rendered. A trial under a real control plane found that it ignored zones, which was fixed without a test of that kind, and that raising `storage.size` failed with no way on.

`make check-chart` starts etcd and Kubernetes 1.34's API server, scheduler and controller manager on loopback. A stand-in for the kubelet runs each pod as a process, from the pod's own arguments, environment and mounts.
It installs nine pods in three zones, pauses each zone, grows to twelve, shrinks, grows the disks and rolls. A sender writes to 24 tenants all along, and after each step a complete answer must have every acknowledged point.
It passed in 142 s, with 84 rounds of writes, on a machine with a load of over 100.

An earlier run failed as zone c woke by itself. That was the way it had been started: its shell ended, and the kernel sends SIGHUP and SIGCONT to an orphaned process group that has a stopped member.

**It is not in CI yet.** A test of real processes must first pass 20 times, and this one has passed once. It would add about two and a half minutes of 13 to 16 processes, and a download from conda-forge.
It does not cover the image, DNS, services, real volumes, or the Prometheus Operator reading the ServiceMonitor.

## Larger disks

A StatefulSet's claims cannot be changed.

| Option | Verdict |
|---|---|
| Keep the running size by `lookup`, so that the upgrade succeeds | The value would then be ignored in silence, also for every later pod |
| A hook that patches the claims | Needs an image with kubectl, and the right to delete StatefulSets |
| Refuse, and print the two commands | Chosen. The test runs the very commands that the refusal prints |

The size is compared with an annotation and not with the claim, because Kubernetes respells `1024Mi` as `1Gi`, and every later upgrade would be refused. The test installs with `1024Mi` for that reason.
