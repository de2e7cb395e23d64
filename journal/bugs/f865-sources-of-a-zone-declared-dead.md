# F865: `tidemark node dead` went on waiting for the sources that had died with the zone

Area: Late data

## How it showed

A zone dies with a team's Prometheus server, which writes through the load balancer under a source of its own. The operator declares the zone dead, and is told that no tenant waits any longer. But the source was awaited for its own silence too, so its hosts paged only after the two hours of patience.

## The fix

The declaration also gives up each source that stopped as those nodes did. One that was overdue before, or stopped over 8 s later, is still awaited. So are all while the load balancer is down, since that explains their silence as well.

`TestAZoneThatIsDeclaredDeadTakesOnlyTheSourcesThatFellSilentWithIt` has the four cases.
