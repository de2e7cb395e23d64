# T1302: in good health, silences were off by the lateness

Area: Rules and the pager

Harm: Lost pages

Cause: Delivery of pages

**This bug is open** only at the start of a silence that is made for the present. Planned silences, time intervals and the ends of all mutes go by the time of the data.

## Known issue

An alert that came and went within the lateness before someone made a silence for the present may never page. A smaller `lateness_seconds` narrows that. A page can also come up to a lateness into a planned silence or time interval.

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

## The fix

The invariant: a flush judges a rule's alert by the silences and time intervals of the present less the lateness, and owes nothing for that. It is in `plan/edges.go`.
Nothing is written down, so an edit of the routes cannot lose it (T1493), and a gap between two mutes is only shifted (T1491).

- **At a mute's end** the flush stays due until the data has passed that end, so the wait costs no `group_interval`. Five more seconds let the news of an end arrive. The rule is asked meanwhile, and the page goes as soon as no window can end the alert within the mute.
- **A resolution** is sent if nothing muted the alert when it ended.
- **A silence that begins when it is made, or is made for a listed alert,** goes by the present too (T1490).

The first design had only the listed alerts in that exception. But then someone who makes a silence and loads a rule is paged within the silence, since the rule's first window lies before it.
`TestSilencingAnAlertThatFiresLeavesNoPageForLater` holds the same for an alert that fires and has yet to be listed.

## What it costs

After a mute, a page comes up to the lateness and five seconds later, which is 20 s by default. A page can come up to a lateness into a planned mute. The list of alerts says `suppressed` by the present.
An outside Alertmanager still mutes by the present, which is [T710](t710-an-outside-alertmanager-mutes-by-the-present.md).

## Two histories

The lateness is 75 s. An alert fires from 180 s, and someone makes a silence at 240 s. The flush is at 265 s, when the data has reached 190 s.

1. The alert ends at 230 s. With no lateness it had paged before the silence, so a page is lost if none comes.
2. It goes on, and the silence was made for it. Any page is one that its maker has asked not to get.

These are alike at the flush, but not at 305 s, when the end is known. A page could be owed then and sent after the silence, as 89dd33a4 did. T1490 was such a page, and was reported as false.
So what is left is a choice between two harms, and not strictly without a fix.

**The second reader's verdict,** by reading: agreed, and so it stays open. The histories differ at 305 s, and a page may wait. The known issue said nothing of the page that comes inside a planned mute, which is right by its data's time and will still surprise whoever gets it. It now does.

## The tests

`silence_edges_test.go` in `internal/ruler`. The case "over before the silence" of `TestAnEditDoesNotChangeWhatASilenceCovers` is marked. [Four expectations changed](../changed-tests/mutes-by-the-time-of-the-data.md).
