# L1020: a follower that was never quiet was never told to fetch a snapshot

Area: Joining, replacing and recovering

## How it showed

Seed 356 of the log's simulation did not heal: one replica stayed 5,500 entries behind. Nothing was lost or answered wrongly, but its group had a copy fewer. The 500 seeds had passed until an unrelated change moved their timing.

## The cause

A leader tells a follower that its entries are compacted only when it beats, and it beat only if some follower had been quiet for two ticks. But a follower also answers the heartbeats that raft sends for each read index.
This one was heard every third tick, always just before the tick on which [all groups now beat](../cheap-rounds.md). By the code, ten barriers a second would have done the same before that change.

## The fix

A leader also beats while any follower may lack compacted entries. `TestAFollowerLearnsThatItNeedsASnapshotWhileItsGroupIsReadAllTheTime` fails without that. The simulation is unchanged.
