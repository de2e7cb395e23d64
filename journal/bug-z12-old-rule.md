# Z12: a rule that was deleted or edited goes on paging at a node that is split from the catalog

**This bug is open.**

## How it shows

A rule is deleted, with 202, while the leader of its partition cannot reach the catalog. The sender that it watched is shut down, and the rule pages. Outside a test this needs five nodes or more, and a split.

## The cause

Rules must go on without the catalog, and the 202 says only that the catalog has the change.

## The test

`TestADeletedRulePagesNobody`.

## What is planned

`Catalog.Bind`, which mended [Z6](bug-z6-old-lateness.md), could hold the answer back until the group's partition has the change. We have not tried it. A repeated deletion would have to find that partition without the group, and every edit would get 503 while its partition has no leader.
