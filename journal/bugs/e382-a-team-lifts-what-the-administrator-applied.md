# E382: a team can lift the limits and blocks that the administrator has set with `tidemark apply`

Area: Tenants, strangers and overload

## How it showed

An outside test of f5a61808 found it, on the unchanged programs.

- **Kind** access
- **Takes** plain use: the administrator keeps each tenant's settings as code.
- **Promise** A team may raise limits only "up to the administrator's". "You cannot lift a block that the administrator has set" (docs/teams.md). docs/as-code.md offers `settings.yml` to administrators, and names no exception.
- **Shown** 3 of 3 runs. Control, with the same values by `PUT /admin/tenants/shop`: 0 of 2.

With the admin token, `tidemark apply DIR --tenant shop` sets `max_series: 1000` and a blocked query. It prints "updated settings", and both are in force. The team's `manage` token then raises `max_series` to 2,000,000, and removes the block. Both get 200.

The other way fails too. With `max_series: 5000000`, `apply` tells the administrator that "only an administrator may raise that".

So an administrator cannot keep any limit on series, samples or queries as code, and one who lowers a limit gets no sign that it binds nobody.

## The cause

Sure, and meant: `planSettings` (cli/apply_settings.go) sends all that `tenant.MayChange` to `/api/v1/settings`, "whoever calls". Such limits go into `own_limits`. Neither the manual nor the command says so.

## The same mistake elsewhere

By the code, an administrator's `apply` also overwrites the team's own limit. Give the folder a place for the administrator's values, and refuse an admin token's limit that is not in it.

## The fix

`apply` sets each setting with its caller's rank. An administrator's limit is the administrator's, and a limit of the team's under that name is removed, so that the folder's value is in force. We also weighed a second file for the administrator, with a refusal of limits in `settings.yml`. That would have broken every folder that is applied to a cluster without tokens, where all callers are administrators.

## The test

`TestATeamCannotLiftWhatTheAdministratorHasApplied`.

## What it costs

A pipeline that applies teams' folders with an administrator's token now lets those folders raise limits, as it already let them change the retention.
