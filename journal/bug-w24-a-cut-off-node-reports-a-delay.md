# W24: a node that is cut off reports a delay that there is not

**This bug is open.**

## How it shows

One node reaches the Alertmanager, but no other node, for five minutes. The others evaluate on time. It raises `TidemarkAlertsDelayed`, which is critical, and says that it may be the one that is cut off. Since [N14's fix](bug-n14-nobody-reports-a-lost-partitions-groups.md) it does so for every tenant with rules, and not only for those of its own replicas.

## The cause

The node sees exactly what it would see if all the others were down, and then it must page.

## The test

`TestANodeThatIsCutOffRaisesNoAlertForGroupsThatAreOnTime`, in `internal/ruler`.

## What was tried

A node was made to keep quiet unless a majority of some late group's partition had answered it. That passes this test, and fails that of N14, whose page promise G13 demands.

With a receiver that only takes alerts, no fix is possible. Take two histories. In one, the other machines lose their power. In the other, this node's link to them drops every packet. The node gets the same from its peers in both, which is nothing,
and the same 200 from the receiver. G13 demands the page in the first, and nobody else is left to send it. So it is sent in the second too. The others could resolve it there, but only after it has arrived, and each repeat would raise it again.
A refused connection does show that a process is down. But paging only on that would keep quiet about machines that are lost.

A real Alertmanager can also be read, so it could be a witness: the majority would keep a silence there that matches nothing, and a node that finds a fresh one would keep quiet. That has not been built.
It would have Tidemark write into the silences of an Alertmanager that it does not own, and would not help a tenant that has only its own pager.

A second reader checked the two histories, found no way to tell them apart, and did not build the witness either.
