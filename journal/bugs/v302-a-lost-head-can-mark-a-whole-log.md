# V302: after the bucket loses a head, two leaders can mark a log that lacks nothing

Area: Storage, backups and imports

**This bug is open.**

## Known issue

If the bucket loses a partition's manifest while its leader changes, the partition's answers can be marked as after a recovery, though no sample is lost. `loss_accepted_until` ends that.

## How it showed

`go test ./internal/shard -run 'TheHeadKeeps/seed/^491$' -head-seeds 600` fails, and the other 599 seeds pass. Several leaders each begin a line. The log takes the last of those in place of a list that the head has already committed, so its leader finds a head that is not its own, and sets that aside.

## The cause

1. The head is lost. Leader A logs a new line, and has yet to write its head.
2. Leader B also finds no head, and proposes a line of its own on top of A's. That proposal is delayed.
3. A writes its head, and then another with a newly sealed block. Before A logs that list, the log takes B's, which has the same version.
4. The head now has a block that the log's line lacks, so the next leader sets it aside. It marks the log, since an operator may have accepted an earlier mark that did not stand for this.

The log has every cut of that head, and seals the points again. So the mark is needless, and errs on the safe side. It takes a lost head, and a proposal that outlasts another leader's whole turn.
To leave the mark out whenever the log has the head's cuts would be wrong after a recovery, which is why it is there. A fix needs a line's first list to name the head that it replaces.

`TestALateProposalOfALineMarksNoLogThatLacksNothing` in `shard` plays those steps, and is marked as expected to fail. The oracle's seeds are 0 to 7 unless it is given more. Its IDs are not seeded, but those eight passed 60 times of 60.
