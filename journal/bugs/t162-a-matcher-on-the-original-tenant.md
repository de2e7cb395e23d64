# T162: a matcher on `original___tenant_id__` gave the opposite answer

Area: Tenants, strangers and overload

## How it showed

An outside review of the design read two tenants whose series had a label `__tenant_id__="z"` of their own. Both were shown with `original___tenant_id__="z"`, but a matcher for that selected neither, and its negation both. The list of labels lacked the name.

## The cause

The renaming was written once for each kind of task, and was missing for matchers, filters and the list of names.

The broken rule: a selector matches the labels that the answer shows.

## The fix

Every name of a task and of a result goes through `storedName` or `shownName`. Writing them as inverses showed one more fault: a stored `original___tenant_id__` was dropped from the answer. It now gets the prefix once more. This costs nothing that matters.

## The test

`TestSeveralTenantsReadAsOneThatHasTheirSeriesLabelled` compares queries, filters and listings of two tenants with those of one that holds the same series, already labelled.
