# W19: an edit during a hold applies to the windows before it, and can lose their pages

**This bug is open.**

## How it shows

A host breaches for a minute in an outage. Before that ends, the alert's group is renamed, or its threshold is raised. The breach never pages, though it would have without the hold. A threshold that is lowered pages for the past in the same way.

## The cause

The catalog has only a group's newest definition. The windows that are still to be made up are evaluated by that, and those of a deleted group not at all. [W12](bug-w12-a-new-label-loses-the-pages-of-a-hold.md) mended only a change of labels.

## The test

`TestAnEditDuringAHoldLosesNoPageFromBeforeIt`, in `internal/ruler`.

## What was tried

We worked through keeping each old definition until its windows are done, as is now done for [what was recorded early](bug-w2-an-edit-in-a-hold-counts-series-twice.md), and did not build it. The graph of which group reads which would have to change with the window. Early passes would have to cross from one definition to the next, or an edit would have no effect for as long as a hold lasts, which can be days.
