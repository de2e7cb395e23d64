# T604: after a small step back of the clock, a query lacks the line that was just acknowledged

Area: Clocks

Harm: Wrong answers

**This bug is open.**

## Known issue

After a small step back of the clock, a query lacks the line that was just acknowledged. It takes an ordinary fault: a correction of under 5 s, and lines without timestamps. No test shows it yet.

## How it showed

An outside test of the core under faults found it. Shown: 2 of 2 runs on a real process; the control, which steps forwards, passed 2 of 2. It needs gcc.

A single node's clock is set back by 4 s. `m v=1` gets 204, and the query `m_v` then gives the value before it. The client names no time in either request. That held at all six tries in the next 30 s. By reading, it fades over 400 s.

## The cause, as the tester gave it

`rulesFor` in internal/intake/decode.go dates the line by the steady time, which follows a small step by 1 part in 100. `checkedClock.Now` in internal/heartbeat/nodetime.go dates the query by the wall clock. Its comment has only the step forwards in mind.

## The same mistake elsewhere, and a fix that would end its whole kind

Within the tolerance, return the later of the two.

## What has been tried

No fix has been tried yet.
