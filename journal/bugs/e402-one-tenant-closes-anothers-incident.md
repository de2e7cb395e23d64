# E402: one tenant's incident swallows another's page at Opsgenie or PagerDuty, and then closes it

Area: Rules and the pager

## How it showed

An outside test of f5a61808 found it, on the unchanged programs.

- **Kind:** lost page
- **Takes:** plain use: two tenants with one Opsgenie account or one PagerDuty service, and the route that the manual and the UI give
- **Promise:** "Every true page comes" (docs/watermark.md). A tenant's "mistakes cost its neighbours nothing" (docs/limits.md).
- **Shown:** 2 of 2 runs. The control, with `tenant` in `group_by`, passed 1 of 1.

The tenants staging and prod each have a rule `HostDown`, as the starter pack gives every tenant. Both have `group_by: [alertname]`, which docs/pager.md shows and the UI's form writes.

1. A host of staging fails, and opens an incident.
2. A host of prod fails. Its notification has the same `alias` and `dedup_key`, so it only joins that incident. Nobody is paged.
3. Staging recovers, and closes the incident.

Prod's host is still down, nothing is open, and `tidemark pager` says "notified". The next word would come after `repeat_interval`, four hours by default.

The mocks keep one open incident for each key. PagerDuty does so within a service. Opsgenie does so across an account's teams (Alertmanager's issue 3639), so teams with their own keys collide too.
Two separate Alertmanagers would also collide. But here one product sends both, knows the tenants, and writes that route itself.

## The cause

`Group.Key` in internal/notify/pager/plan/view.go has the route and the group's labels, but not the tenant.

## The fix

From cluster version 12, the key of a new incident is `{tenant="prod"}/` and then Alertmanager's. The record of each integration notes which kind of key its receiver knows, and that changes only when nothing fires there and no attempt is in doubt. So an incident that is open at the upgrade is resolved under its old key.

The tenant `default` keeps Alertmanager's key. It can collide with no other, and a team that moves in from its own Alertmanager goes on with the incidents that it has.

To write `tenant` into `group_by` was the cheaper way. It would have left out every configuration that is stored or brought along.

## The test

`TestEachTenantsIncidentHasAKeyOfItsOwnAndKeepsItThroughTheUpgrade`. The run above now passes.
