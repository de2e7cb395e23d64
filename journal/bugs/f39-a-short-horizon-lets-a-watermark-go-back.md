# F39: a new sign of an outage moves the watermark back if the retry horizon is under 14 s

Area: Late data

**This bug is fixed.** From cluster version 9 on, partitions [wait by sources](../waiting-by-sources.md). A rough span is prolonged only while it reaches beyond the clock, so none is taken up again. `TestRandomHistoriesOfSources` has horizons of 0, 1 and 10 s. The rest of this page is about version 8 and before.

**It stayed open.** Nothing has been built for it.

## How it showed

A second reader of [F37](f37-handing-on-losses-gave-up-a-sender.md#how-it-was-attacked) played random histories in which one tenant had a retry horizon of 10 s. In two of them an outage of the load balancer ended, and another began 10 to 13 s later.
That tenant's watermark caught up in between, and then went back to before the first outage. It does so at cluster versions 7 and 8, and in the code of 755861b2. There it showed with horizons of 1, 10 and 13 s, and not with 0, 14 or 15 s.

## The cause

A sign within 14 s of an outage's last one prolongs that outage (`ongoing` in `watermark/unreachable.go`), on the assumption that its freeze cannot have ended yet. A shorter horizon has ended it.

## What is left

All of it. The tenant's senders have had the horizon that it asked for, and the second outage holds too much, not too little. So by reading it pages nobody falsely, but alerts and the `watermark` of answers can wait at an earlier time than they should until the second outage has passed. It was not played on real processes.

The idea is to let an outage hold for at least 14 s after its last sign, as a split does. That changes where troubles begin, so it needs a cluster version. It was found too late for such a change to get a second reader.

## The test

`TestAnOutageThatIsTakenUpAgainMovesNoWatermarkBack` is marked as failing.
