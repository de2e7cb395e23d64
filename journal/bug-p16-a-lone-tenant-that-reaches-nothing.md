# P16: the senders of a lone tenant page if they reach no node

**This bug is open.** Its other half, the waits that ended after ten minutes, is [fixed](bug-f2-waits-ended-on-a-timer.md).

## How it shows

In the story `late-unreached`, a cluster has one tenant, no `--external-url` and no health checks. For a minute no sender reaches any node. A host that was only late paged 39 s into that.
The same happens with two tenants, and with health checks or probes that go on while the senders' own way is cut.

## The cause

An outage is noticed when probes fail, when health checks stop, or when three tenants fall silent together. Here the nodes get none of those signs, and see what they would see if the hosts had died.

## The test

`TestALoneTenantWhoseSendersReachNothingPagesNobody`, in the simulation, and the story itself.

## What was tried

Nothing was built. Since the two cases look the same, the only way to spare this page is to hold every cluster whose senders all stop at once. A small cluster whose hosts have really died would then get
`TidemarkAlertsDelayed` after five minutes in place of its own alerts, which the simulation's `both-tenants-die` demands on time.
