# T880: while the bucket is down, one old point holds its tenant's alerts on live points

Area: Tenants, strangers and overload

Harm: Lost pages

**This bug is open.**

## Known issue

While the bucket is down, one old point holds its tenant's alerts on live points. It takes an ordinary fault (the bucket is down), and one sender with a point over three hours old, not marked as backfill.

## How it showed

An outside test of the fixes to overload and access found it. Shown: 2 of 2 runs on a real process; the control and 1a1dfa2e each passed 1 of 1.

A host writes every second, and always gets 204. Two alerts read its last 5 s. The bucket (versitygw) is ended. Another agent sends one point, of another metric, whose block only the bucket has. It gets 503, as documented, and retries.

The host falls sick 5 s later. Neither alert had paged when the run ended, 120 s on. The tenant's watermark stood still, held by `refused`. In the control, and on 1a1dfa2e, both page after 18 s. A neighbouring tenant pages on time.

## The cause, as the tester gave it

`readBack` in internal/intake/forward/readback.go now fails for such a point. A refused live write holds the tenant's watermark, and each retry renews that. But this batch has been appended before it is compared, so nothing of it is missing, and its point is far behind the watermark.

A1's page lists only the sender's wait as a cost. journal/changed-tests/points-sent-over-a-lost-block.md met this, and changed its tests to send backfill.

## A fix

The sender may have newer points queued behind the old one, so its own series must still be awaited. Either hold only those, or don't refuse a live write for this: acknowledge it with a warning that it could not be compared, and keep the 503 for backfill.

## Other ways in

Each was run once, and watched for 60 s.
- `LOST=1`: the bucket is healthy, and one block is lost. The same hold; by reading, it lasts until an operator gives the block up. 1a1dfa2e pages after 19 s.
- `HANG=1 AGENTS=8`: the bucket is paused. The same hold.

In both, some of the 503s say "no majority of replicas has confirmed the write in time", on a healthy single node. That sends the operator to the wrong place.

## What has been tried

No fix has been built yet. We kept the fix of A1, since that bug lost acknowledged values. `TestOneOldPointHoldsNoAlertOnLivePoints` is marked as failing.

By reading, reporting the write as failed in place of refused frees no alert. An alert on a single host probably waits only with short blocks, because the check for lagging series reads five minutes back and meets the unreadable one.
