# H12: an old sign cut a later outage of the load balancer short

Area: Late data

Its other half is H13: under that sign, one tenant that died held every tenant.

## How it showed

Five tenants of six leave at one moment. Since [F2](f2-waits-ended-on-a-timer.md), that is a sign of an outage for good, and soon it holds only those five. A second reader asked what happens next.

- **H12.** In the simulation, the load balancer went down for 14 minutes. The sixth tenant's watermark passed its waiting points after eleven and a half.
- **H13.** On three real nodes, three tenants stopped together, and later the last host of a fourth died. That began a new outage, and its page waited, though the tenant had just been released. Any tenant that paused would do the same, to all others.

## The cause

An observer knew of one sign, with one beginning. It remembered only the tenants that had stopped then, so it forgot those of a later outage after ten minutes, and the partitions ended that wait.
Until then it took every silent tenant for news of an outage, even one that would have been no sign by itself.

## The fix

An observer asks of each silent tenant whether there would be a sign without those that stopped over 70 s before it (`ingress/evidence.go`). If so, the tenant is remembered, and makes the sign young again. If not, it does neither.
Ending the old sign was no way out: the five may be behind an uplink that is still cut.

## The tests

`TestAnOutageLongAfterMostTenantsLeftPagesNobody` and `TestATenantThatDiesLongAfterMostTenantsLeftPages` in the simulation each failed before the fix, and pass now.
`TestAnOldSignDoesNotCutALaterOutageShort` has each kind of later sign. On the real nodes, the fourth tenant's page now comes after 14 s.

## What it cost

While a sign lasts, an observer judges its sample of 32 once more for each tenant that fell silent later. No format has changed.

## What failed first

The first fix only remembered the later tenants, and left H13. The second judged the sample again for every silent tenant, even in a plain outage, which made the package's tests several times slower.

## How it was attacked

Health checks that are 20 s apart are missed long after the tenant is. The sign must be young at that moment, or no partition takes it for news, so its age runs from when it appears.

A second reader played three outages in a row under the old sign, of 20 s, 12 minutes and one minute, and then let the last tenant's hosts die. In six seeds nothing paged falsely, and the true page came within two minutes.
But the fix needs a tenant in the sample that still writes. If all 32 have left, a later outage was missed, which is bug [H15](h15-a-sample-of-tenants-that-have-left.md).
