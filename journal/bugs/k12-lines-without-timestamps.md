# K12: lines without timestamps confirmed an old date, and were stored under it

Area: Clocks

## How it showed

A single node restarted 20 years behind. Influx lines without timestamps got 204 and were dated 2007, which is past their retention once the clock is right. They also ended the doubt about the date, so the next good point got 400.

## The cause

The intake gives such a line its own time, and then counted that as a sender's vote for its time.

## The fix

A request with such a line has no vote. It gets 503 while the node's time is behind its logs and nothing vouches for it.

## The tests

`TestALineWithoutATimestampConfirmsNoOldDate`, on a real process, is the case that showed it. It failed in both ways without the fix.

## What it cost

A node whose senders give no timestamps takes 10 minutes to follow a real correction backwards, and refuses their writes meanwhile. Such a request takes one more lock.

## What failed first

Nothing.

## How it was attacked

Not beyond the first case.

A second reader ran its test again, which passed, and sent such a line to a healthy single node as soon as it was ready after its first start. It got 204, and the point was read back.
