# T312: after a cut, an alert is inhibited by one that had ended before it began

Area: Rules and the pager

An outside test of pages found it. It broke P11 and G11.

## How it showed

A critical alert and a warning fired one after the other during a cut. They reached the pager together, and the warning never paged. Nor did a punctual warning, while the critical alert's resolution was withheld.

## The cause

A source inhibited from its arrival until its resolution's. Nothing looked at an inhibited alert again once the source's true end was known.

The rule that was broken is that of [T313](t313-a-later-silence-swallows-a-late-page.md). The reverse happened too: a late warning paged though a punctual source had covered all of it.

## The fix

A source counts [for the time of its data](../muting-by-the-time-of-the-data.md). An alert that was inhibited by one whose end is not known stays on the notification log's list, and is judged again when that end comes late. Sources and such alerts are kept for six hours after their end.

At an outside Alertmanager, a page is left firing while only a late source inhibits it. If the source turns out to have covered it, the page is resolved first, and the source 12 s later.

A source whose start is withheld still inhibits nothing: see [T711](t711-a-withheld-alert-inhibits-nothing.md).

## The cost

Ended alerts stay in a pager for longer, but not once its alerts take half of their room. A late resolution waits up to 4 s for an outside Alertmanager's silences.

## The tests

Those of T313.
