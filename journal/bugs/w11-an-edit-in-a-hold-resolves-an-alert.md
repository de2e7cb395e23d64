# W11: editing a recording rule's labels during a hold resolved an alert early

Area: Rules and the pager

## How it showed

An edit dropped a label that the alert overwrites. The new series was stored 5 s after the old one's stale marker. An alert that was true throughout resolved, and paged again.

## The cause

An early pass may trust the end of a recorded series if no other could give the same alert. It judged that by the labels of the newest definition, and the series that had ended was the old one's.

## The fix

Until a group's own windows have passed the latest edit of itself and of the groups that it reads, no series counts as irreplaceable, and its alerts on recorded series do not resolve early. Never trusting such an end would have cost every tenant, and not only those that edit. Writing markers after points would not have helped a query that reads two partitions at different moments.

## The tests

`TestEditingARecordingRulesLabelsDuringAHoldResolvesNoAlert`, in `internal/ruler`, is the case that showed the bug. It failed on the code from before the fix.

## What it cost

After any edit in a hold, those resolutions wait for the hold, and so does the same alert's next spell.

## What failed first

Nothing.

## How it was attacked

A second reader ran the case that showed the bug again, and it passed. It also passes now that the catalog [keeps old definitions](w19-an-edit-reaches-back-into-a-hold.md), and random changes of labels in holds resolved nothing early.
