# T1302: in good health, silences were off by the lateness

Area: Rules and the pager

Harm: Lost pages

**This bug is open.**

## Known issue

For punctual alerts, silences and time intervals are off by the lateness, so an alert that ends just before one may never page, and one that ends just before its end may page. A resolution can be lost in the same way. A smaller `lateness_seconds` narrows both edges.

## How it showed

An outside check of the promises found it, with no fault, and also in 1a1dfa2e. With a lateness of 75 s, an alert from 10 to 100 paged at the end of a silence from 0 to 160. One from 10 to 70 never paged, because of a silence from 80 to 160. Time intervals did the same, and resolutions were lost in that way too.

## The cause

Only late news is judged by the time of its data. A punctual alert is muted by the present, which is a lateness after its data. The broken rule: whether an alert pages goes by the time of its data.

## What was tried

89dd33a4 judged each flush against the silences and time intervals of its data's time. If only the present muted an alert, its page was owed. After a mute, a page waited until the alert was known to have outlasted it. A silence that was made while the alert's data fired counted at once.

That passed the first test below, and was undone, since it broke two ordinary uses:

- [T1490](t1490-a-silence-only-put-off-the-page.md): silencing an alert that was listed as active only put off its page, if its data had already ended.
- [T1491](t1491-no-page-between-two-mutes.md): an alert that fired through a short gap between two silences did not page until the second was over.

It also failed after an edit of `group_by` ([T1493](t1493-a-silenced-alert-pages-after-an-edit.md), [T1494](t1494-an-edit-loses-a-page-not-yet-owed.md)).

## The tests

`TestTheLatenessDoesNotChangeWhatAMuteCovers` and `TestAnEditDoesNotChangeWhatASilenceCovers` in `internal/ruler` are marked. `TestSilencingAnAlertThatFiresLeavesNoPageForLater` and `TestAnAlertThatOutlastsItsSilenceWaitsOnlyForTheLateness` pass, and hold what a fix must keep.
