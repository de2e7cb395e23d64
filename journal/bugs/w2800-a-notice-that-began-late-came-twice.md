# W2800: a notice that began late came twice for the same senders

Area: Rules and the pager

## How it showed

`TestNoFalsePageWhileTheLoadBalancerIsDown/without` failed in CI with one `TidemarkSourceSilent` too many. It failed in 6 runs of 24 at e5e4dc31, and in 2 of 24 at 62e58808. We first suspected 313b4351, which the second of those lacks.

The notices' labels showed two causes. This bug is one. The other is [a notice for a second rule](#the-test-also-counts-a-notice-that-is-promised).

## The cause

A sender that falls silent after a notice's start pages anew, with `silent_since`. But that start is reckoned from the oldest wait, and the notice may be sent much later: when its rule comes to fire, or when a second cut dates the wait back to the first.
The senders that had fallen silent in between were named in it, and a horizon after their silence they paged again.

## The fix

A notice starts no earlier than the latest of the waits that it names when it is first sent. It is sent at the same moment as before.

To remember when each notice was first sent would need a new field in the partitions' logs. The start is already kept there.

## The test also counts a notice that is promised

The test allowed each tenant one notice for the outage. That dates from before 41a47b5b gave [each rule that would fire](../../docs/on-call.md#tidemarksourcesilent) its own.
The first tenant's outage is its second cut, so its wait lasts through the return. Both `Silent` and `Hot` would then fire and are withheld, and each may get a notice.

The test told notices apart by their start, and not by their labels. So it passed with two whenever they had the same millisecond, or one had that of the first death's notice.

With the fix the test failed in 11 runs of 24, since fewer starts coincide. Each of the 24 had the notice for `Hot`, and none had two for one rule after the outage began. [It now allows one for each rule.](../changed-tests/notices-while-the-balancer-is-down.md#one-for-each-rule)

## The tests

`TestANoticeThatBeginsLateIsNotRepeatedForTheSendersThatItNames` in `internal/ruler`.
