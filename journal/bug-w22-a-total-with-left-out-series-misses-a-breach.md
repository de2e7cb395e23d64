# W22: a total over series of which one was left out misses a breach

**This bug is open.**

## How it shows

A tenant is a tenth over `max_series`, so the recorded series of a new host is left out. `sum(each) > 5` is true for 100 s on the stored series alone. It never pages, even once there is room, and nobody is sent anything. A rule that reads `ALERTS` is suspended in the same way while [memory is short](bug-w8-no-new-alert-pages-on-a-full-node.md).

## The cause

The rule's answer could be wrong, so it is suspended, and its group's windows go on. They are never evaluated again. This is what [W9](bug-w9-one-left-out-series-suspends-whole-rules.md) left.

## The test

`TestABreachOfATotalPagesThoughOneOfItsSeriesIsLeftOut`, in `internal/ruler`.

## What was tried

No fix has been built. The window could wait for room, as it does for memory. But that stops every other rule of the group and its readers, perhaps for days, and promise R12 says that they go on. The better way is never to leave out a series that a rule reads, and to refuse senders earlier, which needs another bound on what rules can make.
