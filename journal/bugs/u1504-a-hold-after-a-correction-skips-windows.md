# U1504: a long hold after a correction of the date skips windows

Area: Rules and the pager

Harm: Lost pages

**This bug is open.** It is the part of [A33](a33-a-cluster-that-starts-with-its-clocks.md) that has a fix.

## Known issue

If a date that was ahead is set right, and a tenant is soon held for as long as it was ahead, its rules skip some of that hold's windows. No test shows it yet.

## The fix that is left to build

A group that was set back remembers where it was. `afterOldDate` returns it there once the clock is as far ahead of it as it went back, since that may be an old date being set right. [K19](k19-wrong-date-that-nobody-contradicts.md) calls this a twin of the hold.

But the partition's timeline tells them apart: in a hold the clock has run through that time, and in the twin it has leapt over it. The group should return only if the timeline has a leap since its window. This is by reading.
