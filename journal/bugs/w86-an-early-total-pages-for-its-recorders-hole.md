# W86: a total beside a lost block paged for a hole that its recorder read

Area: Rules and the pager

## How it showed

In an attack on [D15's early totals](d15-lost-block-stops-a-group.md), in simulation. A recording rule had left a hole, and was then deleted. A second recorder read its metric with an offset, and an alert joined what that one recorded.
While their group waited for a block, the alert fired for the hole. Without the loss it is suspended there, and never fires.

## The cause

A recorder that reads a hole gets a gap of its own, but only from the group's own windows. The early pass asked whether the alert reads a gap, and it did not yet. The comparison passed too, since the recorder's expression had no result in the hole and nothing was stored.
A recorder that reads another rule is never trusted so, but the deleted rule no longer counted as one.

## The fix

Before it committed a transition, such an alert also checked for gaps what its recorders read. The early totals have since been taken out, for [W95](w95-a-late-write-hides-a-deletion.md), and this check with them.

## The tests

`TestATotalBesideALostBlockDoesNotPageForAHoleThatItsRecorderReads`, in `internal/ruler`, failed with the early totals and without that check. It stays, to guard another attempt.

## What it cost

Such an alert waits for its group, as it did before the early totals.

## How it was attacked

A second reader found two more false pages in the early totals, [W94](w94-two-deletions-even-out.md) and W95. Neither came from this check.
