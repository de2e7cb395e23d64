# P67: every list that only newcomers answered took four seconds to be marked

Area: Checking the fixes

## How it showed

When the first case of [P61](p61-newcomers-confirm-a-list.md) was played again on real nodes. The only voter of a partition was killed while two new replicas were being filled.
All 24 lists of rules and alerts in three runs were rightly marked, but each took 4 s or more, also half a minute after the kill. Promise Q2 allows one second by then. The page of P61 gave this as a cost of its fix.

## The cause

A list waits for a majority until that has been silent for four seconds. The fix of P61 left replicas without a vote out of the majority that confirms a list, but not out of the one whose silence ends the wait. Two of three holders answered, so to the wait it always looked like a short stall.

## The fix

The wait also ends once most of the newest voters that any answer has named have been silent for four seconds, and so has every replica that has not answered.
The second condition is for an answer from a replica that lags. The voters that it names may be long gone, while a replica that knows the newer ones has only stalled.

## The tests

Both are in `internal/api/rulesapi`. `TestAListFromNewcomersAloneIsMarkedInTime` fails without the fix. `TestAReplicaThatKnowsOldVotersDoesNotCutShortTheWaitForAStall` guards promise Q1, and fails without the second condition.

We played the first case twice more. The first list took 4.0 and 4.1 s, and none of the other fourteen over 0.5 s. All were marked.

## What it cost

Nothing that we know of. It needs the voters that replicas have named since the fix of [P62](p62-former-voters-confirm-a-list.md). Those of an earlier release are asked for them since the fix of [P72](p72-an-earlier-builds-answer-confirms-a-list.md).

## What failed first

We meant to leave out of the count the replicas that say that they have no vote. By reading, a list would then be marked at once beside one dead node, if a newcomer has been promoted and does not know it yet.

## What is left

A list still took four seconds if a holder answered on the network but had no replica to answer from, such as a newcomer before its first snapshot. That is [P68](p68-a-list-waits-for-holders-without-a-replica.md), which has been narrowed since.

## How it was attacked

A second reader ran both tests five times under the race detector, and read the wait for moves, elections and recoveries. It only ends a wait, and never confirms a list, so it cannot leave a short one unmarked.
They found no needless mark: an election silences no voter, and during a move any holder that is absent and not long silent keeps the wait. They did not play a move on real nodes.
On real nodes with one dead and another waiting on a copied disk, they found the older bug [P69](p69-a-starting-replica-confirms-a-list.md).
