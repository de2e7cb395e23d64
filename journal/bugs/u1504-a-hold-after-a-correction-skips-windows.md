# U1504: a long hold after a correction of the date skips windows

Area: Rules and the pager

It is the part of [A33](a33-a-cluster-that-starts-with-its-clocks.md) that has a fix.

## What went wrong

If a date that was ahead is set right, and a tenant is soon held for as long as it was ahead, its rules skip some of that hold's windows.

## The fix

A group that was set back remembers where it was. `afterOldDate` returned it there once the clock was as far ahead of it as it went back, since that may be an old date being set right. [K19](k19-wrong-date-that-nobody-contradicts.md) calls this a twin of the hold.

But the partition's timeline tells them apart: in a hold the clock has run through that time, and in the twin it has leapt over it. The group now returns only if the clock has leapt over half of that time or more. A stop of the whole cluster for so long is a leap too, and is still taken for the twin.

## The test

The scenario `hold-after-a-correction` in `internal/ruler` lost its page without the fix. `old-date` is the other side.
