# U1503: the early spells of an alert that flapped through a long hold are passed over

Area: Rules and the pager

## How it showed

A second reader of [W23](w23-a-long-group-interval-outside.md) saw that its two histories do not cover this case. The scenario `flapping` in `internal/ruler` asserted it.

## The cause

Each late spell is left firing for as long as it lasted. To replay them all would hold up the alert's next punctual page, so a spell with over five minutes of later ones behind it is resolved at once.

## The fix

Such spells are listed in one `TidemarkEarlierBreach`, with the alert's labels, before the first of them is resolved. The report waits for the group to catch up, for a minute at most, so that it has them all.

The spells are still sent and resolved, so nothing is settled and no format changes. A tenant's own pager gets no report, since it judges each spell by its true length and its mutes. Nor is a spell listed that another destination took on time.

## The test

`TestEachSpellOfAnAlertThatFlappedThroughAHoldIsShownOrReported`.
