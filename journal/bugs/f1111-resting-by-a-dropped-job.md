# F1111: a tenant could be put to rest by a job that had been dropped

Area: Rules and the pager

It was found by reading, and was in no release.

A tenant's queue remembers, until the next tick, a job that is catching up. If the node lost that job's partition first, the tick still went by it, and [let the tenant rest](../thirty-thousand-tenants.md#a-hold-of-all-tenants) if its window was not yet due.
With no other job and a step under way, the node crashed on an empty list. Otherwise the rest went by the lost replica's clock. If that replica had left the node, the tenant's other groups there were never looked at again.

Dropping a job now forgets it there too. `TestAJobThatIsDroppedWhileCatchingUpPutsNoTenantToRest` sets up both cases, and both failed before.
