# P60: lists of rules and alerts were marked for replicas that have no vote

Area: Checking the fixes

This bug came with the fix of [P49](p49-a-list-from-a-minority-is-not-marked.md), and broke promise Q1. The lists lacked nothing, and pages do not depend on them.

## How it showed

A second reader asked real nodes for `/api/v1/alerts` four times a second, with twelve groups. In three cases the lists said that no majority answers, and `tidemark rules list` exits with 3 on such a warning.

| The case | Marked lists |
|---|---|
| Two of three nodes are lost, and the third is recovered | 25 of 25, and 280 of 280 while two new nodes were being filled |
| One of three is replaced, and its replacement is killed before it is filled | 66 of 66 |
| A second node joins a single one, and is killed before it is filled | 35 of 35 |

The first lists took up to 4 s, and later ones were quick. In the last two cases we also tried a write, which was stored, and a query, which was complete.

## The cause

A list counted its majority among all the holders that the catalog names. During a move these include the old and the new ones, and after a recovery they still include the lost ones. The log counts only its voters.

## The fix

A leader names its voters in its answer to a list, and a majority of those is enough too. It names none while some have only just become voters, as in a joint membership.
The evaluation of rules and the watchdog do not ask for the rules' alerts, so they get no voters, and count as before.

## The tests

`TestAMajorityOfTheVotersConfirmsAList` in `ruler` has the three cases, and fails without the fix. `TestAMinorityOfTheVotersConfirmsNoList` guards promise R13 against a fix that goes too far.

On real nodes, none of 112, 107 and 54 lists was marked in the three cases. Nor was any of 149 beside nodes of release 0.1.0.

## What it cost

The answer has one more field, which older releases ignore. In the three cases a list is still marked while the partition has no leader, or one of an older release, or if a voter that is needed takes over 0.25 s to answer.

## How it was attacked

A second reader ran the tests of `ruler` and `rulesapi`, which pass, and the two above 30 times with the race detector. The rest is by reading.

- **Evaluation and the watchdog are unchanged.** Only `Status` and `Confirm` ask for the rules' alerts, and only the lists call them. With no voters named, the new condition is false.
- **A joint membership** names no voters, since all but the founder are unannounced until it ends.
- **A deposed leader** needs a majority of its voters. That shares a node with every majority of the same voters, and of those one change later. An only voter cannot be deposed.
- **Stale voters leave a narrow case, which is new with this fix.** A leader is paused while the others make two changes of membership, and the catalog still names it as a holder. It wakes, and answers before it steps down, as does one of its former voters that lags.
  If those two answer first, they confirm a list that is as old as the follower's state. Before, a third holder had to answer. That was [P62](p62-former-voters-confirm-a-list.md), since whose fix every replica names its voters, and no leader is needed.

The older count among all holders was still enough by itself, which was [P61](p61-newcomers-confirm-a-list.md).
