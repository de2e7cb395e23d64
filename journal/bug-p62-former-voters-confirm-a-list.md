# P62: a deposed leader and a former voter can confirm a list of alerts

**This bug is open.** It came with the fix of [P60](bug-p60-lists-count-replicas-without-a-vote.md), and breaks promise R13. Pages do not depend on the lists.

## How it showed

A second reader found it by reading, and it has not been seen on real nodes. A leader is paused while the others make two changes of membership, and the catalog still names it as a holder.
It wakes, and answers a list before it steps down, as does one of its former voters that lags. If those two answer first, the list is as old as their state, and has no warning.

## The cause

A majority of the voters that a leader names confirms a list. After two changes of membership, that majority need not share a node with a majority of the present voters.

## The fix

None has been built. The rule of [P61](bug-p61-newcomers-confirm-a-list.md) does not help, since both replicas believe that they vote.
Their answers are the same as those of a true leader and its follower while the third voter and two newcomers are down, and that list must not be marked.
The leader could have the log confirm that it leads before it names its voters. That would cost a round trip or a commit for each partition of every list.

## The tests

`TestADeposedLeaderAndAFormerVoterConfirmNoList` in `ruler` is marked as expected to fail.
