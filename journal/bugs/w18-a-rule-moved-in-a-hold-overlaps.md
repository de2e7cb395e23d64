# W18: a recording rule that was both moved and relabelled during a hold counted its series twice

Area: Rules and the pager

## How it showed

One apply renamed a recording group and gave its rule a label, while the tenant was held. For the windows of the hold, `sum(peak)` counted the hosts that were on time twice, and an alert on it paged.

## The cause

The old group had written those windows early, with the old labels. The new group began at the watermark, so that its readers found [no hole](w3-a-new-recorder-leaves-a-hole.md), and wrote them again with the new ones.

## The fix

The new group begins when it is made, and the old one [finishes its own windows](w19-an-edit-reaches-back-into-a-hold.md). Its series are marked stale at the new group's first window, before any reader goes on, so there is neither an overlap nor a hole. Ending them after the old group's last window would have left a hole of up to an interval.

## The tests

`TestARuleThatIsMovedAndRelabelledDuringAHoldCountsNoSeriesTwice`, in `internal/ruler`, is the case that showed the bug, and was marked as expected to fail. The [random edits](../edits-and-holds.md) no longer leave this order of edits out.

## What it cost

A group that loses a recording rule, and its readers, wait once for up to an interval of the group that takes it. Up to one window can go unrecorded between the two. The rest is under W19.

## What failed first

See W19.

## How it was attacked

The random edits move the rule to a new and to a running group, with and without new labels, and delete the old one first or last.

A second reader ran 16 histories of the old workload and 8 of the new, after [tightening their check](../changed-fault-tests.md#edits-that-take-effect-at-their-own-time) of the sum. No series was counted twice. In one, the window that neither group records made the sum wrong for that window.
