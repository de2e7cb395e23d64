# V302: after the bucket loses a head, two leaders can mark a log that lacks nothing

Area: Storage, backups and imports

## How it showed

`go test ./internal/shard -run 'TheHeadKeeps/seed/^491$' -head-seeds 600` fails, and the other 599 seeds pass. Several leaders each begin a line. The log takes the last of those in place of a list that the head has already committed, so its leader finds a head that is not its own, and sets that aside.

## The cause

1. The head is lost. Leader A logs a new line, and has yet to write its head.
2. Leader B also finds no head, and proposes a line of its own on top of A's. That proposal is delayed.
3. A writes its head, and then another with a newly sealed block. Before A logs that list, the log takes B's, which has the same version.
4. The head now has a block that the log's line lacks, so the next leader sets it aside. It marks the log, since an operator may have accepted an earlier mark that did not stand for this.

The log has every cut of that head, and seals the points again. So the mark is needless, and errs on the safe side. It takes a lost head, and a proposal that outlasts another leader's whole turn.
To leave the mark out whenever the log has the head's cuts would be wrong after a recovery, which is why it is there.

## The fix

A line's first list is now proposed in the term in which its leader found no head, or not at all (`Host.ProposeInTerm`). A has confirmed its own leadership before it writes the second head. If that was in a later term, B's proposal was applied by then or never will be. If it was in an earlier one, B would have seen the first head.

We had thought that the list must name the head that it replaces, which is a new format. To have B write the head of A's line instead would go on with an ID that unknown objects may have.

## The test

`TestALateProposalOfALineMarksNoLogThatLacksNothing` in `shard` plays those steps, and [was changed](../changed-tests/a-late-proposal-of-a-line.md) to know of terms. `TestAProposalThatIsBoundToATermIsTakenInNoOther` in `multiraft` has the log's side.
The oracle's log has no terms of leaders, so it still allows that history, and its seed 491 was not run again.
