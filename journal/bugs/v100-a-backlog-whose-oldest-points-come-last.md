# V100: a backlog whose oldest points came last paged falsely, and lost a page

Area: Late data

## How it showed

An outside test cut a vmagent off for 270 s, and restarted it before its slow link came back. An alert on missing data paged, and a breach in the outage's first 40 s never did.

## The cause

A vmagent that stops puts the requests that it was retrying at the end of its queue. A backlog held the watermark only at the points that had last come. So once the outage's own wait was over, the watermark jumped over the missing time.

## The fix

The hold of a backlog now begins where its outage stopped the watermark, for as long as its points are from before that outage's end (`watermark/backlog_order.go`). It needs cluster version 11.

We first meant to renew the outage's wait with each late point. That would end every outage up to a horizon later, and a sender with a slow clock would hold for good.

## What it costs

The watermark no longer follows a backlog that takes over a retry horizon, but moves when that is through. Series without a gap page early meanwhile, as before.

A backlog that was interrupted [still ended too soon](e510-a-backlogs-hold-ends-after-ten-quiet-seconds.md). After a stop of the cluster, a backlog [must be seen to shrink](v1251-rules-stood-for-as-long-as-the-date-was-ahead.md).

## The tests

`TestTheOldestPointsOfABacklogMayComeLast` has a cut, failing probes and refusals. `TestASenderThatStaysLateAfterAnOutageDoesNotStopTheWatermark` is the other side.
