# W150: the first host to miss its turn can page when most tenants are cut off

Area: Late data

Harm: False pages

Cause: Senders that fail unseen

**This bug is open.**

## Known issue

If most tenants are cut off for over three minutes and no probe shows it, a host that is a source by itself can page, while another source of its tenant is heard. The rule's window must be too short to outlast the time in which most tenants miss a write.

## How it showed

`TestTheOneHostAtANodeIsAwaitedWhenMostTenantsStopWithIt` fails with seed 12, which CI does not play: the watermark passes the first point that is cut off by 0.24 s. We had taken that for a tick that came late.

## The cause

It is not. At the last tick before, three tenants of six were overdue, and the others had yet to miss their turns. One host's silence holds no watermark, and with hosts that write once a minute the first is overdue half a minute before most are.
Up to then the record is that of one host's death. So that test asks more of the watermark than any seed can be promised. It is unchanged.

What must hold is that nobody is paged. With one host 10 to 45 s ahead of the rest, it paged in 10 of 12 seeds. Its gap was confirmed after 105 s, although by then its source was awaited.

## What is fixed

Such a doubt now counts as Tidemark's being out of reach, so gaps do not age in it. That is for as long as it lasts if none of the tenant's senders is heard: `TestTheFirstHostToMissItsTurnPagesNobodyWhenMostTenantsFollow`.

## What is left

While another source is heard, gaps stand still for only a retry horizon. The age is the tenant's, and longer would withhold the pages of that source's dead hosts for two hours. Confirmation must go by each series' source to mend that.
`TestTheFirstHostToMissItsTurnPagesNobodyThoughItsTenantIsHeard` is marked.
