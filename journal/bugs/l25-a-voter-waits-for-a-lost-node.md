# L25: after a recovery with two survivors, partitions stayed on one voter

Area: Joining, replacing and recovering

## How it showed

Three of five nodes were lost. After `recover`, `/admin/partitions` showed a partition with one replica, which was moving to both survivors and a lost node. Until a third node joined, its writes would have been acknowledged from one disk.

## The cause

Since [P5](p5-growth-through-two-voters.md) an only voter that is to have three waits until it can have both others. A lost node stays in a placement while there is none to take its place.

## The fix

A node that is gone is not counted, so the other survivor is promoted.

## The tests

`TestAnOnlyVoterDoesNotWaitForANodeThatIsGone` in `internal/multiraft` was seen to fail without the fix. The first case was run again, and every partition that was revived then had both survivors as voters.

## What it cost

Both survivors are needed until a third node has joined, as they were before P5's fix.

## What failed first

Nothing.

## How it was attacked

Only by that test.

A second reader recovered two of five real processes, and killed one of them for three seconds just after their start. Ten seconds after its return, each of the 15 partitions that had a replica left had a leader and both survivors as replicas.
