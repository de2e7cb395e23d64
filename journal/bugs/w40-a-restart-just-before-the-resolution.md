# W40: an Alertmanager that restarted just before a late page was resolved lost it

Area: Rules and the pager

## How it showed

A breach of 20 minutes was sent late, to be resolved after 5. The Alertmanager restarted 5 seconds before that, and next heard only the resolution. If the alert's group had not yet had its turn, nobody was paged, though on time they would have been.

## The cause

[W35's fix](w35-a-late-page-is-not-repeated.md) repeats such a page, but the time for which it is shown did not begin anew.

## The fix

The status that is read for the routes, just before a page is cut short, also says when the Alertmanager started. If that was after it took the page, the page is left firing until its next repeat and a whole turn after that. The uptime is taken against the answer's own `Date`, so the two clocks need not agree. No page is shown for longer than it really fired, so restarts cannot keep one firing.

## The tests

`TestALatePageIsShownForAWholeTurnAfterItsAlertmanagerRestarts` in `ruler/notify` is the first case, and fails without the fix. It runs no real Alertmanager.

## What it cost

After a restart the resolution can be over six minutes later, and the Alertmanager may notify again, as it may for any alert. The status is read up to every 10 seconds while pages are being cut short, where it was every minute. A restart within those 10 seconds of another page's resolution goes unseen, as does that of an Alertmanager which does not show its status.

## What failed first

Nothing.

## How it was attacked

A second reader undid the fix, and saw its test fail. They then played 440 histories against a stand-in for Alertmanager: a restart at every seventh second of the page's time, down for between nothing and two minutes, alone or with a second restart four minutes later. Each time the page was shown for five minutes after the last restart, and resolved within seven. They ran no real Alertmanager either.
