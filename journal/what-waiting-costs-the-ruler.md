# What may waiting cost the ruler, and who is told?

Date: 2027-01-10. Status: current.

**Problem.** [All work about waiting](overloads-that-end.md) is to take a tenth of a node at most. Outlooks and notices grew with the number of held tenants. And a node sent `TidemarkAlertsDelayed` to only 500 to 770 tenants a minute, each with its own explanation, while nothing told the operator that they had one cause.

**Invariant.** Each of these has a fixed number of tenants for a round, and no notice is sent unless a majority of a group's replicas say that it is late.

| Work | Before | Now |
|---|---|---|
| Outlooks of a tenant whose owner partition is on time, while another holds it | Each second, for each such tenant | 250 a second on a node, besides one for each in 30 s and one when its owner lets it go |
| `TidemarkSourceSilent` | All tenants every 10 s, and each node summed up all its own for every caller | 2,000 tenants in a round, and a node sums up those that are asked for |
| `TidemarkAlertsDelayed`, raised or resolved | 64 tenants every 5 s | 512 more by one call for their groups' progress, if most of those that were explained share a reason |
| The operator | A log line | One `TidemarkManyTenantsDelayed`, with the same labels from every node |

| Option | Verdict |
|---|---|
| Budgets of processor time, as for early passes | By argument only. These are many small pieces on three goroutines and other nodes, and a count can be tested on fake time |
| The leader raises the notice from its own state | By argument only. It cannot resolve it, since another of the tenant's groups may still be late elsewhere |
| Only the operator is told while many are late | It breaks the promise that each tenant hears of a wait of five minutes |
| Each node resolves the operator's notice | One that has caught up would end it for all. So none does, and it lapses after two minutes |
