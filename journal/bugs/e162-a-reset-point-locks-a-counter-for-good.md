# E162: one restart behind two gateways loses half of a counter's samples for good, if its first point starts at its own time

Area: Tenants, strangers and overload

## How it showed

An outside test of f5a61808 found it, on the unchanged programs.

- **Kind:** lost data
- **Takes:** a rare combination: promoted attributes, two gateways that add different ones, and a restart
- **Promise:** "A sender that returns with a start time after its last sample has restarted, and is no second sender", and "two senders of one counter whose value falls only at such a restart" are never refused (docs/sending.md).
- **Shown:** 3 of 3 runs. The control, whose start is one millisecond earlier, passed 1 of 1.

This is U310 again. One process sends a counter through two gateways in turn, and restarts once. Its first point after the restart has a start time equal to its time, which is how OTLP's data model marks a reset at an unknown time. A counter that is made in the millisecond of an export looks the same. All later points have that start.

From the next export on, every second one gets 400 with `conflicting_senders`. That never ends: 37 of 80 samples were lost over 12 minutes of samples. The counter only rises meanwhile.

## The cause

`setVariant` in internal/intake/decode/otlp_variants.go sets a start that is not before the point to 0. So the fall counts as a difference. The next points' start equals that writer's last time, and `admit` in variant/contest.go wants it to be later. Sure of the first step, and fairly sure of the rest.

## The same mistake elsewhere

A lock is lifted only by a mirror, or by five minutes without the rival. So any one wrong verdict on a counter lasts for good. Lift the lock once the rival's refused points have fitted the holder's rising counter for a few switches.

## The fix

A suspected second writer is now [stored apart](../second-writers-apart.md), so no verdict costs a sample. A start at a point's own time counts as a restart, unless its writer's previous point had one too. A verdict on a counter ends once the two have not differed for five minutes.

## The test

`TestARestartsFirstPointMayStartAtItsOwnTime` and `TestReportersOfOneCounterShareItAgainAfterAWrongVerdict` in `internal/intake`.
