# W3: a new or renamed recording group left a hole that its readers paged on

Area: Rules and the pager

## How it showed

A recording group was renamed in an outage of ten minutes. `absent(peak)` paged, a firing alert resolved and paged again, and a real breach was missed. Changing an alert to read a new recording rule did the same, for 20 s even without a hold.

## The cause

A new group began at the present, and its readers were behind. Only readers that were new themselves were protected.

## The fix

The early start that this paragraph describes was later replaced: see [W21](w21-a-new-group-records-the-past.md). A new group with recording rules begins an interval before the next window of the earliest older group that names it. During a hold it begins at the watermark at the latest, since the edit that makes a group read it may come second. Its alerts still judge no time before they were made.

That leaves a rule that is added to a running group, and a reader that is edited later. So an alerting rule now stays as it was in a window that comes before the first of the rule that it reads, if the metric then has no series at all. In an early pass, an alert on recorded series does not resolve until its group has passed the latest edit, since its new input may not have been written yet.

## The tests

`TestARecordingRuleThatBeginsDuringAHoldLeavesNoHole` and `TestAnAlertThatComesToReadANewRuleGoesOnFiring`, in `internal/ruler`. The first is the case that showed the bug. Both failed on the code from before the fix.

## What it cost

A new recording group may record for times before it was made, which the documents used to rule out. It asks its readers' replicas and the watermark once, and waits if they do not answer. After a long hold it has that many windows to make up. A rule's first window is a new field, at cluster version 3.

## What failed first

We first began every new recording group at the watermark. That changed what healthy clusters record for no gain, so it is now done only in a hold.

## How it was attacked

The second test adds the rule to a new and to a running group, whose interval is twelve times the reader's, with a hold and without.

The first version also stopped the readers of an hourly rule for up to an hour after an edit of its labels. `TestAnEditOfASlowRecordingRuleStopsNoReader` failed on it, and groups with an interval over five minutes are now left out.

A second reader ran the case again, and it passed. But the fix broke promise R5, which is [W21](w21-a-new-group-records-the-past.md). **A new group no longer begins before it was made.** The old definitions [finish their windows](w19-an-edit-reaches-back-into-a-hold.md) instead, and the second paragraph of the fix stands. Random edits that delete the recorder before they create it left no false absence.
