# K4: a machine that was suspended paged for the senders that could not reach it

Area: Clocks

## How it showed

A node's clock and its sender's were stepped five minutes forwards together, which is what a suspension leaves behind. The sender retried after 55 s and delivered every point. By then `absent_over_time(up[30s])` had paged.

## The cause

Monotonic time stands still in a suspension, so the intake saw no pause. It only logged the step.

## The fix

A step forwards starts a new epoch, which freezes the watermarks for a retry horizon.

The senders' timestamps cannot tell the two apart. The first to come back after a suspension sends its oldest points, which agree with the old time, while others are still backing off. Linux's boot time counts a suspension, but not every pause of a virtual machine.

## The tests

`TestAMachineThatWasSuspendedWaitsForItsSenders` is the case that first showed the bug. It fails with a binary of 18c2b0d, and passes now. `TestScenarios/clocks` has it on a fake clock.

## What it cost

Every step forwards of over 5 s, on any intake, delays all alerts by one retry horizon. Three cases that demanded no delay [were changed](../changed-fault-tests.md#a-step-forwards-may-be-a-suspension).

## What failed first

Two new rows for `TestFaults`, with a monotonic clock that stands still, were dropped. Their controls did not page, so they would not have shown the bug.

## How it was attacked

Only by reading: a second suspension, while the first step is still on trial, also freezes. No real suspension was tried.

A second reader ran the first case again, and it passed. On a fake clock, a node whose monotonic time stood still beside one other came back to the right time, as [K3](k3-no-majority-against-a-clock.md) tells. No real suspension was tried.
