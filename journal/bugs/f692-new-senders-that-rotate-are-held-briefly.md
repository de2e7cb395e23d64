# F692: new senders that take the nodes in turn are held until their series show it

Area: Late data

**This bug is open.**

## Known issue

If a tenant's senders write straight to the nodes in turn or at random, its aggregates can wait in good health during their first few writes. That is mostly for seconds, but for two or three minutes if a sender keeps picking the same node. A load balancer, or an `X-Tidemark-Source`, avoids it.

## The cause

This is what [F690](f690-senders-that-rotate-were-held-in-health.md) left. A series that has been written once or twice, to one node, leaves the same record as one whose site keeps to that node. When the node then hears nothing of the tenant, only the series' next writes can tell a cut from chance. A sender that picks the same node several times in a row prolongs that.

## Why it is not mended

Not to wait would page falsely for a new site that is cut off. A second reader left it open, as a bounded delay, since the nodes could perhaps judge by the tenant's older series.

## The tests

`TestNewSendersThatRotateAreNeverHeld` is marked as failing.
