# N13: a silent Alertmanager kept `TidemarkAlertsDelayed` from tenants' own pagers

Area: Rules and the pager

## How it showed

With 7,500 tenants and an Alertmanager that dropped packets, one round took 20 minutes. 384 pagers were told within a minute, and 3,660 got the alert as already ended.

## The cause

64 tenants were posted to at once, and each waited for all its destinations. The alert's end was fixed as the round began.

## The fix

Each Alertmanager has a queue of its own, and the pagers share one. What each has taken is kept apart, and the time is read at each post. A round stops posting to an Alertmanager that is failing after ten seconds, and those that were left out go first in the next.

## The tests

`TestASilentAlertmanagerDoesNotHoldUpTheTenantsOwnPagers`, in `internal/ruler/announce`, is the case that showed the bug. It failed on the code from before the fix.

## What it cost

Tenants with Alertmanagers of their own are posted to all at once, where it was 64 at a time.

## What failed first

Nothing.

## How it was attacked

A second reader ran the case that showed the bug again, and it passed. Nothing else was tried.
