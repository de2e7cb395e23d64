# G322: a resharding during a hold withholds the pages of punctual series

Area: Late data

Harm: Lost pages

Cause: Gaps and waits in rules

**This bug is open.** It is what is left of [E225](e225-after-a-resharding-healthy-hosts-wait-for-a-silent-site.md).

## Known issue

If a tenant is resharded while it is held, as during a rolling restart, the alerts on the series that have moved wait until that hold ends.

## How it showed

An outside test of 5805f5d4 found it, and f5a61808 has it too. Three nodes were restarted in turn, twice, and the tenant was resharded after the first restart. Ten or eleven of twelve punctual hosts paged after 181 s, against 18 to 28 s without the resharding.

## The cause

The part that a series has left looks silent. `isPastPart` passes over it only once the tenant's watermark is beyond the move, and a hold that began earlier keeps it from that. The new part shows that the next sample has come, but each part is judged alone, perhaps on another node.

## A way to fix it

The new part could list its first point, as it does for the check of gaps, and the reader could join the parts. The old part would also have to say that it lacks nothing else. That is not built.

## The marked test

`TestAPunctualSeriesIsNotAwaitedForHavingMovedDuringAHold`, in `internal/query`.
