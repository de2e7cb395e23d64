# W2200: many deletions filled memory with heads that asked for no snapshot

Area: Tenants, strangers and overload

## How it showed

[W1300](w1300-a-period-for-every-second-of-an-overload.md) left the question open, so we tried it. One node with `--memory 1GiB` and one partition held 220,000 series in 145 MiB.
Ten other tenants took turns to write one point and delete it, three times a second. Each was far within its limit of 64 deletions that await purging. The node grew by 8 MiB with each, and had **1,709 MiB** after 209 deletions, when we stopped it.

## The cause

A deletion ends a period, and so begins a head. A head's table of series reaches to the highest slot that was written, so one point in a new series makes it as long as the partition. Only a snapshot frees it.
What asks for a snapshot is `Shard.Unsaved`, which left out the table and each series' first points, because the next scrapes would take that room again. That is true of the open head alone.

## The fix

All of a head counts as unsaved once it is no longer written, whatever has ended it. The same run then peaked at 336 MiB. `TestTheHeadsThatDeletionsLeaveBehindAskForASnapshot` compares `Unsaved` with the memory of the heads. It was 0 before.

The hourly cut now counts too. It may bring a partition's next snapshot forward, which then frees the head that would have lain beside the new one for some minutes.

## Does the hourly cut now bring a storm of snapshots?

No. Each partition is cut at its own time of the hour, and a cut brings at most one snapshot forward. We counted those of 24 nodes at full size, in the whole minutes after the fill and with about 26 cuts a minute. Their schedule asks for 307 a minute.
Without the fix (efd4cba6) there were 221 to 346, and once 468. With it (69e76bfe) there were 232 to 286, and peaks of 481 and 592. In both runs the peaks came five minutes after the fill's last snapshots, or ten, so we take them for its echo. A zone was dark for part of each run. A node that is short of memory was not tried.
