# P60: lists of rules and alerts are marked for replicas that have no vote

**This bug is open.** It came with the fix of [P49](bug-p49-a-list-from-a-minority-is-not-marked.md), and breaks promise Q1. The lists lack nothing, and pages do not depend on them.

## How it showed

A second reader asked real nodes for `/api/v1/alerts` four times a second, with twelve groups. In three cases the lists said that no majority answers, and `tidemark rules list` exits with 3 on such a warning.

| The case | Marked lists |
|---|---|
| Two of three nodes are lost, and the third is recovered | 25 of 25, and 280 of 280 while two new nodes were being filled |
| One of three is replaced, and its replacement is killed before it is filled | 66 of 66 |
| A second node joins a single one, and is killed before it is filled | 35 of 35 |

The first lists took up to 4 s, and later ones were quick. In the last two cases we also tried a write, which was stored, and a query, which was complete.

## The cause

A list counts its majority among all the holders that the catalog names. During a move these include the old and the new ones, and after a recovery they still include the lost ones. The log counts only its voters.

## The fix

A fix has been written, but is not in yet. In it the leader names its voters, and a majority of those is enough too.

## The tests

`TestAMajorityOfTheVotersConfirmsAList` in `ruler` has the three cases, and is marked as expected to fail. `TestAMinorityOfTheVotersConfirmsNoList` guards promise R13 against a fix that goes too far.
