# P46: the waits of a marked list of rules added up to more than was promised

Area: Checking the fixes

## How it showed

In an attack on the fix of [P34](p34-an-election-marks-a-list-of-rules.md). Promise Q2 allows a marked answer one second, or four at the start of an outage. We timed lists of four groups on three real processes, of which two were killed or paused.

| | Killed, at first | Killed, later | Paused, at first | Paused, later |
|---|---|---|---|---|
| With the wait of one second from before P34's fix | 1.0 s | 1.0 s | 1.3 to 1.6 s | 1.3 to 1.9 s |
| With P34's fix | 4.0 s | 1.0 s | up to 4.9 s | 1.6 s |
| Now | up to 4.0 s | 0.9 s | up to 4.0 s | 0.90 to 0.96 s |

So P34's fix broke the promise at the start of an outage, and it had been broken later on already.

## The cause

A list waited for the catalog, then for the state of its groups, then for the reason why they are behind, and then for the watermark. Silent replicas cost each of the last three 0.25 to 0.3 s.

## The fix

If the catalog has not answered after 0.1 s, the list reads the rest while it waits. If the catalog then answers, that reading is dropped and made again, so a complete list is still read after the catalog was confirmed. The wait in a known outage is 0.9 s, where it was one.

## The tests

`TestTheWaitsOfAMarkedListDoNotAddUp` in `internal/api/rulesapi` fails without the fix. `TestACompleteListIsReadAfterTheCatalogHasAnswered` guards the order.

## What it cost

A list whose catalog takes over 0.1 s asks the replicas twice. A marked list shows the state from just after it was asked for, not from the end of its wait.
A node that holds no replica of a silent partition could still wait 2 s for the state of a group there, and 2 s for the watermark, as it did before. That is [P48](p48-a-late-list-at-a-node-without-a-replica.md), which has been fixed since.

## What failed first

At first the extra time was only noted in the documents. One deadline for all the waits was considered and not built: after the catalog's wait it would leave no time for the replicas that do answer.

## How it was attacked

A second reader saw the first test fail without the fix, and both pass 500 times under the race detector on crowded cores. Five real processes, of which three were paused one after another, showed P48 and [P49](p49-a-list-from-a-minority-is-not-marked.md). This fix caused neither. The first list after the pause was complete.
