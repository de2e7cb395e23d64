# K6: after all clocks were corrected, the only busy intake refused writes for nine minutes

Area: Clocks

## How it showed

All three clocks were corrected by a minute, and the senders knew one node. It believed the correction after 30 s, and was then outvoted by the two idle ones.

## The cause

An intake without senders had nobody to ask, and waited for 10 minutes.

## The fix

An ack tells an idle intake of another whose senders agree with its time. If that is where its own wall clock has stepped to, and 30 s have passed, it follows. A node without an intake follows the intakes.

Listening to the other heartbeats would have missed intakes that hold no replicas. And without the senders' word, one node that restarted during a wrong step would have taken all the others along.

## The tests

`TestACorrectionOfAllClocksDoesNotStopTheBusyIntake` is the case that first showed the bug. It fails with a binary of 18c2b0d, and passes now. `TestIdleNodesFollowACorrectionThatTheBusyIntakeHasConfirmed` does it on a fake clock.

## What it cost

A field in the ack, from cluster version 3. The busy intake is still out of service for a few seconds.

## What failed first

Nothing.

## How it was attacked

With corrections in both directions, with nodes that have no intake, and with intakes that hold no replicas.

A second reader ran the first case again, and it passed. The fix was otherwise only read. Lines without timestamps voted against any correction, and no longer do since [K12](k12-lines-without-timestamps.md).
