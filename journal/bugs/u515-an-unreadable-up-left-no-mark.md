# U515: a pair whose `up` could not be read showed both sides of a changed label, as complete

Area: Queries, the UI and the commands

## How it showed

With only the partition of a target's `up` damaged, `count(role)` was 2 for 1 in a complete answer. That was so even if another node had a good replica.

## The cause

A node that failed to read witnesses took it that there were none, and so did one whose request to its peers came back short.

## What fixed it

A node that cannot read witnesses asks the other replicas. If none can, its reply names the partition, and the answer is marked. A rule goes on, which [T730](t730-a-change-of-label-without-witnesses.md) states. The test is `TestAPairWhoseUpCannotBeReadIsRightOrMarked`.
