# T1302: in good health, silences were off by the lateness

Area: Rules and the pager

## How it showed

An outside check of the promises found it, with no fault, and also in 1a1dfa2e. With a lateness of 75 s, an alert from 10 to 100 paged at the end of a silence from 0 to 160. One from 10 to 70 never paged, because of a silence from 80 to 160. Time intervals did the same, and resolutions were lost in that way too.

## The cause

Only late news was judged by the time of its data. A punctual alert was muted by the present, which is a lateness after its data. The broken rule: whether an alert pages goes by the time of its data.

## The fix

Each flush, real or replayed, is judged against the silences and time intervals of its data's time.

- If only the present mutes it, the page is owed, and comes once the mute is over.
- If the present does not mute it and the data's time may, the pager asks the rule. The page waits until the alert is known to have outlasted the mute.
- A resolution is sent if the mute began after the alert's end.

A silence that is made while an alert fires counts at once, as it did. Otherwise, silencing an alert in its `group_wait` would only put off its page.

## What it cost

An alert that outlasts its mute pages up to a lateness and 5 s later. If another alert of its group is notified in that time, it waits for the next `group_interval`. An alert whose first flush falls within a lateness after the start of a planned mute pages when that is over, even if it has ended.

## The tests

`TestTheLatenessDoesNotChangeWhatAMuteCovers`, `TestSilencingAnAlertThatFiresLeavesNoPageForLater` and `TestAnAlertThatOutlastsItsSilenceWaitsOnlyForTheLateness`, in `internal/ruler`.
