# W2: editing a recording rule during a hold counted its series twice

Area: Rules and the pager

## How it showed

A node restarted, which holds its tenants for a horizon, and a recording rule got a new label meanwhile. `sum(peak) > 5` paged at a true total of 4. In another case a join failed as many-to-many, and missed a breach of 90 s.

## The cause

During a hold, a recording rule writes its complete series early. The edit then applied to all the windows that the group had yet to evaluate, those too. So they got the new series beside the old, and the old series' stale marker fell on a window that already had a point, and was dropped.

## The fix

A stored point cannot be taken back, so the windows that were written early must be finished by the rules that wrote them. Before a group writes early it now commits its YAML, and how far it may write, to the rule state. After an edit, any leader evaluates those windows with the old rules for each metric that has changed, and hands over in the window after. That is where the edit would have taken effect without a hold.

The simple fix is never to record early. But holds can last for days, and every alert on a recorded series would wait that long.

The old rules are no longer in the catalog, so their group does not wait for what they read. A rule that reads another rule's series, or has a negative offset, therefore no longer records early.

## The tests

`TestEditingARecordingRuleDuringAHoldCountsNoSeriesTwice`, `TestEditingARecordingRuleDuringAHoldLosesNoPage` and `TestAnEditDuringAHoldTakesEffectAfterWhatWasRecordedAhead`, in `internal/ruler`. All failed on the code from before the fix. The case on a real node was run again, and nothing paged.

## What it cost

A new operation and a new field in the rule state, at cluster version 3. Before that version nothing is recorded early, so alerts on recorded series wait for holds until an upgrade is finalized. An early pass that writes takes one more commit, and a group's YAML is in the rule state while it is ahead. Alerts at the end of a chain of recording rules wait for holds. After an edit of its recording rules, a group records nothing early until the hold has passed what it had written.

## What failed first

The kept definition was first a field of the group's state. The alert simulation rightly takes any other change of a group for a window out of order, so it is kept beside the group.

## How it was attacked

The third test edits twice in one hold, and then restarts a node and moves the leadership to it.

A second reader ran the cases again, one on a real node, and they passed. Random edits with elections and changes of interval in a hold found no fault in this fix. Since [W19](w19-an-edit-reaches-back-into-a-hold.md), the catalog keeps the old definition, and this fix serves where it does not. The first two tests run both ways.
