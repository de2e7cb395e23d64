# W1300: while an intake held all tenants, partitions ended a period every second

Area: Tenants, strangers and overload

## How it showed

[Irregular Harborlight with a dark zone](../twice-harborlight.md) did not recover. Minutes after the zone's return, nodes with `--memory 16GiB` had up to 26 GiB resident, and the kernel killed two at 31. Their Go heaps were under 2 GiB.
The heads grew by a steady 180 MB a second, whatever was written, and one node's blocks went from 38 to 541. [The run before](../harborlight-with-real-traffic.md) had shown the same at 42 MB a second, and we had not looked.

## The cause

A period is dated by the time up to which the intakes have been heard. Whether it was due was judged by the partition's clock. In version 10 those were one. Since an intake that is behind can hold the clock, it may be earlier, and that looked like a clock that had been set back, which ends a period at once.
So every poll made a cut. Each cut begins a head, which takes 40 bytes or so for every series of the partition and is freed only by a snapshot. Snapshots go by the log and by points, and saw no reason to hurry. Narrow tenants made it four times worse, by making partitions larger.
The tiny periods then had to be sealed and merged, memory refused new series, and the refusals kept the intakes behind.

Our first guesses were that irregular times made series fork their timelines, or that retries were stored again. Neither can cost 180 bytes a point. The profile showed that most new pages went to heads' tables of series.

## The fix

The replica judges a period by the time that dates it. `TestPeriodsEndNoSoonerWhileAnIntakeHoldsTheClock` makes 2 cuts in two hours, and made 7,200.

Heads' tables did not count towards the next snapshot either, so [deletions filled memory likewise](w2200-deletions-left-heads-that-no-snapshot-freed.md).
