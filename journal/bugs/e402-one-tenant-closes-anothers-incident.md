# E402: one tenant's incident swallows another's page at Opsgenie or PagerDuty, and then closes it

Area: Rules and the pager

Harm: Lost pages

Cause: Delivery of pages

**This bug is open.**

## Known issue

One tenant's incident swallows another's page at Opsgenie or PagerDuty, and then closes it. No test shows it yet.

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

`Group.Key` in internal/notify/pager/plan/view.go has the route and the group's labels, but not the tenant. Sure.

## The same mistake elsewhere

By reading, VictorOps, Jira, incident.io and a webhook's `groupKey` go by that key too. Put the tenant into the key of each new group, and keep the old key for an incident that is open. At the least, write `tenant` into `group_by` in the form and the manual.
