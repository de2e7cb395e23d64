# K21: pagers stood still for ten minutes after a wrong date was set right

Area: Clocks

## How it showed

[N15](n15-date-set-back-in-the-pager.md)'s first case on a real process stood still for about ten minutes. Its node had been a day ahead, and was set right. It had no senders of points, and its pagers refused every change.

## The cause

A time that is behind the logs needed the word of senders, or ten minutes, and pagers wait meanwhile.

## The fix

A time that only takes back a leap which was never proven is believed at once, unless senders contradict it. It carries on the time that the node has run through.

## The tests

`TestPagersGoOnAtOnceWhenALeapIsTakenBack` failed without the fix. N15's case no longer waits.

## What it cost

Nothing.

## What failed first

Nothing.

## How it was attacked

Not beyond those cases.

A second reader ran its test again, which passed, and read the change. No new case was tried.
