# T604: after a small step back of the clock, a query lacks the line that was just acknowledged

Area: Clocks

## How it showed

An outside test of the core under faults found it. Shown: 2 of 2 runs on a real process; the control, which steps forwards, passed 2 of 2. It needs gcc.

A single node's clock is set back by 4 s. `m v=1` gets 204, and the query `m_v` then gives the value before it. The client names no time in either request. That held at all six tries in the next 30 s. By reading, it fades over 400 s.

## The cause

`rulesFor` in internal/intake/decode.go dates the line by the steady time, which follows a small step by 1 part in 100. `checkedClock.Now` in internal/heartbeat/nodetime.go dates the query by the wall clock. Its comment has only the step forwards in mind.

## The fix

The rule: a query that names no time is dated no earlier than any point that has been acknowledged. Within the tolerance, `NodeTime.Checked` now gives the later of the steady time and the machine's clock.
Dating lines by the machine's clock would have put a new line before an older one at the step.

`TestAQueryIsNotDatedBeforeALineAfterASmallStep` steps both ways, and the tester's script passes. The fix costs nothing.
