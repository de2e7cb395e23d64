# V302: after the bucket loses a head, two leaders can mark a log that lacks nothing

Area: Storage, backups and imports

**This bug is open.**

## Known issue

If the bucket loses a partition's head while its leader changes, the partition's answers can be marked as after a recovery, though no point is lost. `loss_accepted_until` ends that. No test shows it yet.

## How it showed

`go test ./internal/shard -run 'TheHeadKeeps/seed/^491$' -head-seeds 600` fails, and the other 599 seeds pass. Several leaders each begin a line. The log takes the last of those in place of a list that the head has already committed, so its leader finds a head that is not its own, and sets that aside.
