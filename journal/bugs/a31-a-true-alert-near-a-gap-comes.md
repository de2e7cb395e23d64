# A31: a true alert near a gap comes only as a report, which routes can miss

Area: Rules and the pager

Harm: Lost pages

Cause: Gaps and waits in rules

**This bug is open** in part.

## Known issue

A true alert near an SDK's gap or a recovery comes only as a report for up to two hours, which outside routes by `alertname` miss. They also miss a breach that late samples reveal, if the Alertmanager does not show its configuration.

## How it showed

A review of the documents, the journal and the marked tests of 1a1dfa2e found it.

The reviewer's opinion: Fixable in part: give the report its alert's routing.

## The fix

A report has its alerts' labels, and their name in `tidemark_alert`, which the tenant's own pager routes by. An outside Alertmanager sees only the report's own name.

Before it reports an earlier breach, the leader now reads the routes of the tenant's Alertmanagers. The report takes its alert's name if a receiver of that alert would miss it, and no route picks out reports. Always taking that name would break the routes that the manual has had teams add.

It costs two requests to each Alertmanager for such a report, which waits for them. No page does.

## Two histories

These are for the report about missing points. An SDK has no points during an outage of Tidemark's, and `absent_over_time` fires. The Alertmanager sends that alert's name to the person on call, and all else to nobody.

1. The service was down. That person must be paged.
2. The SDK dropped its points. That person must not be paged.

Tidemark has the same points in both, and only an alert of that name reaches the person.

## The tests

`TestAnEarlierBreachTakesItsAlertsNameOnlyIfItsReceiverWouldMissIt` in `internal/ruler`. `TestAnEarlierBreachReachesTheRouteOfItsAlert` has the Alertmanager that hides its routes, and is marked.

## The second reader's verdict

A second reader found that the histories hold for an alert that depends on the missing points, while the SDK has sent nothing that tells them apart. A later cumulative point with the same start time does tell that the process lived. They say nothing of the report after a recovery, or of an earlier breach at an Alertmanager that hides its routes: that breach is known to be true, so that part has a fix left to try.
