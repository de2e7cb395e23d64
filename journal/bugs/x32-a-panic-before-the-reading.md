# X32: a panic before the reading still stopped a rule's group

Area: Tenants, strangers and overload

## How it showed

A second reader of [X30](x30-a-panic-in-a-scan-stopped-its-group.md) let a scan panic as it asked its replicas for their watermarks. The error had another text than the one by which the rule's node knows a panic, so the group would have waited as before. We saw the text in a test, and ran no cluster.

## The cause

A scan recovered only in its turns on a core. Any other panic was caught by `crashguard`, or by the network if the node had asked itself, and each has its own words.

## The fix

The whole of a request recovers in the same way.

## The tests

`TestAPanicBeforeTheReadingIsKnownAsOne` in `query/scan` fails without the fix.

## What it cost

Such a panic now raises `TidemarkRuleSetAside`, as one in a turn does, and not `TidemarkWorkCrashes`.

## What failed first

Nothing.

## How it was attacked

A second reader undid the fix, and its test failed. Reading found nothing else, and no cluster was run.
