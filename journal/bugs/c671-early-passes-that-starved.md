# C671: on a full node, most of a held tenant's groups never had an early pass

Area: Tenants, strangers and overload

## How it showed

A second reader found it in the code, and it was never released. With one early pass admitted a second, 31 of a tenant's 128 groups had paged twelve minutes after a breach. The others would have waited for the hold to end.

## The cause

A tenant's jobs wait in the order of their next windows. That is fair while windows are evaluated, but in a hold they stand still. So the same groups were first in every interval, and took all the passes that the tenant got.

## The fix

A job that has waited a whole interval for its early pass gets [a turn among the current windows](../calm-in-trouble.md#catching-up), as one that is behind does. That costs at most half of what the group does in health.
Turns go by their own time. With the old order they starved in the same way once current windows were short too: 76 of the 128 paged.

Serving a tenant's passes in rotation would have cost nothing. But tenants take turns, so one with hundreds of groups among thousands of tenants would still wait for hours.

## The tests

`TestEveryGroupHasItsEarlyPassOnAFullNode`, on simulated time. It was seen to fail without either half of the fix.
