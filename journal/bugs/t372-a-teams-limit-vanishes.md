# T372: a team's limit vanishes, or becomes the administrator's

Area: Tenants, strangers and overload

## How it showed

An outside test of teams' controls set a limit equal to the administrator's, who then raised theirs. The team's was gone.

## The cause

`OwnChanges` keeps a team's value only if it is stricter at that moment. And `GET /admin/tenants/{id}` gives the values in force, which a PUT stores as the administrator's. Mending the first changes what applying an entry does, so it needs a new field in `configure`.

## Known issue

A team's limit or blocked query that equals the administrator's goes when the administrator lifts theirs. An administrator who sends back all of a tenant's settings makes the team's limits their own. Set a slightly lower limit, and send only the settings that change.
