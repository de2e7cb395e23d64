# W1202: a cluster that yielded left its own pages open

Area: Rules and the pager

## How it showed

It was found by reading. Pages that the old cluster had opened while it was cut apart from a [promoted one](../../docs/regions.md#when-the-old-cluster-returns) were never resolved. An outside Alertmanager ended them after six hours.

## The cause

A tenant that has yielded notifies nobody, and following replaces its pages. To resolve them all would also end those that the new cluster has open.

## The fix

The new cluster reads the old one's pages right after the yield, and ends them as it does its own. The gap does not end until it has.

- **For outside Alertmanagers,** each unresolved page joins the new cluster's rule state as one that is only to be resolved. The dispatcher already leaves such a resolution to a page with the same labels that still fires, and waits for one that is about to be sent.
- **For the pager,** one change of its log stores the alerts that the old cluster has told of since the copy ended as ended, and as known to those receivers. An alert that fires here is left alone. The next flush resolves the others.

We weighed having the old cluster resolve them, given a list of what the new one has open. That list is old when it arrives, so a resolution could end a page that had just been sent.

The first version marked the pages as `Listed` alone, and the dispatcher discarded them unsent. It sends such a resolution only for a spell that is in doubt.

## What is left

- An Alertmanager that only the old cluster has is not told, and ends the alerts after six hours.
- Tidemark's own notices, such as `TidemarkSourceSilent`, are no pages. The pager resolves them with the rest, and an outside Alertmanager ends them after an hour.
- An alert that the old cluster opened just before a planned promotion can be resolved, and then page again once the new cluster's rules reach it. It paged twice before too.
- A notification that the old pager had sent and not yet recorded as it yielded is not resolved.

## The tests

`TestThePagesOfAClusterThatYieldsEndUnlessTheOtherHasThemOpen` in `test/cluster`, for an outside Alertmanager and for the pager, and `TestOnlyAlertsThatDoNotFireHereAreInherited` in `internal/partition/pagerstate`.
