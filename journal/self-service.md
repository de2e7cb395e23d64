# How does a team change its settings without raising its own limits?

Date: 2027-01-08. Status: current.

**Decision.** A team's limits are kept apart from the operator's, and the stricter is in force. A token's selector closes every route that does not say that it can be narrowed.

## The problem

A team needed the cluster's administrator for each token, and for `lateness_seconds`: one Telegraf that flushed every minute kept its tenant 36 to 76 s behind, and the team got 403. With 30,000 teams that is a ticket queue.

## Ceilings

| Option | Verdict |
|---|---|
| One value, which a team may only lower | A mistake then needs the administrator. Not built. |
| Note the operator's value as a ceiling when the team first lowers it | The note goes stale when the operator or the template changes. Not built. |
| The team's values in one more setting, `own_limits` | Kept. Backups and restores carry it as they do any setting. The ceiling is checked as the catalog applies the change, so two changes at once cannot get past it. |

Retention stays the operator's, since lowering it destroys data on a path that has its own safeguards.

## Tokens

Every node holds every token, and the ID of each revoked one. So a team may hold 100, and make 50,000 in all. A token that expires cannot make one that outlasts it.

We first planned to filter alerts, rules and dashboards by a token's selector. An alert's labels need not say which series it came from, and its annotations can hold any of them, so no such filter is safe. Those routes answer 403. The test walks the node's own list of routes, so a new route fails it until someone decides.

## Usage as series

They are off by default. Fifteen series for each of 30,000 tenants are little, but they would appear in every listing and export of a tenant that had not asked for them.
