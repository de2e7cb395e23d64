# X10: the bodies of unfinished deletions were not charged

Area: Tenants, strangers and overload

## How it showed

600 unfinished forms of 990 kB for `delete_series` took a node of 256 MiB to over 420.

## The cause

A form is read before the tenant's limit of two deletions applies. It was charged to its connection only for the scope `read`.

## The fix

It is charged for the scope `delete` too, so the client loses its connections when their budget is full.

## The tests

The first case is now the slow test `TestUnfinishedDeletionsAreCharged`. It fails on the old program, and peaked at 86 MiB on this one.

## What it cost

Nothing.

## What failed first

Nothing.

## How it was attacked

We listed the routes of the other scopes. Those that take rules and dashboards admit only a few requests at a time.

A second reader ran the first case again on real processes, and it passed, with a peak of 94 of 256 MiB. They tried no other route.
