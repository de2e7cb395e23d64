# Measuring how late pages are

**Problem.** The fault tests failed on a false page and never on a late one, so a system that paged nobody for 20 minutes passed them. They also could not see why it waited. The simulation's tenants had four agents at most,
no pod was ever replaced, every host had the same interval, and the stand-in for vmagent sent in order.

[The guarantees](../docs/guarantees.md#how-late-a-page-may-be) list the scenarios and targets that close this gap. They were written from the promises, by someone who did not write or read the new watermarks.

## Decisions

**One table of targets for both tests.** Package `delay` holds the targets and the arithmetic, and both the simulation and `verify` use it.

**A page is classed by what really happened to its points,** as the senders saw it, and never by what Tidemark says it was waiting for. Otherwise a system could meet the strict target by calling everything doubtful.
An irregular series counts as doubtful even if it has all arrived, since nobody can know that it has. A class without pages fails, as it proves nothing.

**Only real pages are timed.** `verify` has a rule that fires for every window, which would give far more samples. But its expression is like nobody's real rule, so its delay could be better or worse than theirs for reasons that don't matter.

**Rules that fire on one missing point.** A page that goes ahead of the tenant's watermark is not covered by the checks on that watermark, and a no-data rule needs three missing scrapes before it trips.
In the simulation each agent therefore sends the time of its next scrape and a count of its scrapes. One rule fires if a window's newest point is missing, whatever the interval, and another if an earlier one is. In `verify` a rule counts each host's points.

**Real senders carry the known points.** A Prometheus that scrapes chooses its own timestamps, so the checker would not know the truth. Instead one tenant's hosts push to Prometheus's remote write receiver, and another's to vmagent.
Each then batches, shards and retries by its own code, through a tap that notes every outcome. A scrape counts as acknowledged when all of its series are. This leaves out their scrapers, which the end-to-end tests cover for Prometheus.

**HAProxy spreads requests in turn and retries nothing on another node.** A balancer that keeps each sender on one node is not tried.
