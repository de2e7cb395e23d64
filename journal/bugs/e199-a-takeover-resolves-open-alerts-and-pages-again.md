# E199: a takeover resolves alerts that are still firing, and pages them again

Area: Joining, replacing and recovering

## How it showed

An outside test of f5a61808 found it, on the unchanged programs.

- **Kind:** false page
- **Takes:** plain use: a planned promotion, or any return of the old cluster, for a tenant with several partitions
- **Promise:** "An open alert does not page again", and "The new cluster resolves the alerts that the old one left firing, unless they fire in the new cluster too" (docs/regions.md, F4).

A tenant with four partitions has eight open alerts, each in a group of its own. The standby is promoted, and the old cluster yields. Some seconds later on call is told that three of them are resolved, though all eight fire in the new cluster. Then those page again: after 5 s with the tenant's pager, and at the next repeat, within a minute, with an outside Alertmanager.

The same happened when a killed old cluster came back.

## The cause

As the code was at f5a61808:

`rulestate.Orphans` gives all the old cluster's pages one rule, `orphanRule`, and they go to the tenant's first partition. Each is spared if it has a namesake.

`Scheduler.placesOfNamesakes` (ruler/namesakes.go) finds the partitions to ask by the page's `alertname`, but remembers them in `byRule[page.Rule]`. So all orphans are looked for where the *first* orphan's rule lives. An alert that is open in any other partition is not found, and is resolved.

## The fix

The partitions are remembered by the group and the alert's name.

## The tests

`TestNeitherDeletingACopyNorATakeoverResolvesAFiringAlert`.
