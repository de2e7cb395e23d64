# W150: the first host to miss its turn can page when most tenants are cut off

Area: Late data

## How it showed

`TestTheOneHostAtANodeIsAwaitedWhenMostTenantsStopWithIt` fails with seed 12, which CI does not play: the watermark passes the first point that is cut off by 0.24 s. We had taken that for a tick that came late.

## The cause

It is not. At the last tick before, three tenants of six were overdue, and the others had yet to miss their turns. One host's silence holds no watermark, and with hosts that write once a minute the first is overdue half a minute before most are.
Up to then the record is that of one host's death. So that test asks more of the watermark than any seed can be promised. It is unchanged.

What must hold is that nobody is paged. With one host 10 to 45 s ahead of the rest, it paged in 10 of 12 seeds. Its gap was confirmed after 105 s, although by then its source was awaited.

## The first fix

Such a doubt now counts as Tidemark's being out of reach, so gaps do not age in it. That is for as long as it lasts if none of the tenant's senders is heard: `TestTheFirstHostToMissItsTurnPagesNobodyWhenMostTenantsFollow`.

## The rest

While another source was heard, gaps stood still for only a retry horizon. The age was the tenant's, and longer would have withheld the pages of that source's dead hosts for two hours.

Confirmation now asks a second time, for the gaps of the silent source's series alone, and those keep the age that they had when its wait began. The nodes know each series' source, so the question needs no new field: it carries the source's trouble. Only a tenant that is partly heard, and has such a wait, asks twice.
A mark on each gap would have spared that query, for a change of the format.

`TestTheFirstHostToMissItsTurnPagesNobodyThoughItsTenantIsHeard` has lost its mark, and passed with 12 new seeds. `TestAHostThatIsCutOffKeepsNoOtherSourcesGapYoung` is the other side. It fails if all the tenant's gaps stay young.

With a `confirm_seconds` of 0 that host still pages, before anything tells its cut from a death. So does one that is cut off more than `confirm_seconds` before the others.

## The price

A host that is a source by itself, and truly dies less than `confirm_seconds` before most tenants are cut off, leaves the same record as the first to miss its turn. So it is awaited with them, and still is when the others are back.
In two seeds its page had come after about 3½ minutes before this fix, and had not come after 20 minutes with it. The tenant got `TidemarkSourceSilent` in time, and a release brought the page within 30 s.
