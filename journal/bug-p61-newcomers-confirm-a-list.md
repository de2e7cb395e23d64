# P61: new replicas that have not caught up can confirm a list of alerts

**This bug is open.** It is what the fix of [P49](bug-p49-a-list-from-a-minority-is-not-marked.md) left, and breaks promise R13. Pages do not depend on the lists.

## How it showed

A second reader had two real nodes join a single one, whose messages were delayed by 200 ms. While they were being filled, it took three million more points and a rule, whose alert fired.
It was killed 0.3 s after both newcomers had installed their snapshots of the catalog and the partition. It was still the partition's only voter.
A newcomer then answered `/api/v1/alerts` with no alert and `"complete": true`, three times of three, and `/api/v1/rules` had the rule as `inactive`. We ran this once.

In another run it was killed before the partition's snapshot had arrived, and the lists were marked. So the window is from a replica's first snapshot until it has caught up.

## The cause

A list is confirmed by a majority of the holders that the catalog names, whether they vote or not. The log commits without those that do not, so they can lack any number of entries.
By reading, the same holds in any move in which such replicas and lagging voters make a majority of the holders, and the leader does not answer.

## The fix

None has been built. Each replica could say whether it votes, and only those that do would count. Older releases do not say so, and a voter of theirs must still count.

## The tests

`TestNewcomersWithoutAVoteConfirmNoList` in `ruler` is marked as expected to fail.
