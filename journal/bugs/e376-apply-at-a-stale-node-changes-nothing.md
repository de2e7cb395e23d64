# E376: `tidemark apply` says "Nothing to change." from a node's stale settings, and exits with 0

Area: Storage, backups and imports

## How it showed

An outside test of f5a61808 found it, on the unchanged programs.

- **Kind** other (success without the work); the drop rule that stays loses data
- **Takes** an ordinary fault: the node that answers is cut off from the others for 20 s.
- **Promise** "Make a tenant's rules, dashboards, pager and settings like a folder" (`apply --help`). "`tidemark diff` exits with 3 if the tenant differs" (docs/as-code.md).
- **Shown** 3 of 3 runs. Control, with no cut: 0 of 2. A pause in place of the cut did not show it in 15 tries. The script needs root.

Node 2 is cut off. A team with a `read,manage` token applies a folder with a drop rule, at node 0. It then rolls back, and applies the former folder at node 2. The command waits out the cut, prints "Nothing to change." and exits with 0. The drop rule stays in force, so that job's samples go on being dropped with a 2xx.

## The cause

Sure. `planSettings` (cli/apply_settings.go) reads `/api/v1/status/tenant`. A cut-off node answers that from its own copy, with `X-Tidemark-Stale: true`. The command ignores the header, and reads again only for an administrator. `isSettled` then leaves the setting out. The later steps wait for a current answer, so the command ends well.

## The same mistake elsewhere

By the code, `diff` has the same plan. Behind a load balancer it is enough that this one request reaches the cut-off node, with any scopes. cli/moving.go, replay.go and transfer.go read the same route. Have the client treat a stale answer as 503 wherever it decides something from it. Always sending the named settings would end E374 too.

## The fix

`apply`, `diff`, `rules apply`, `rules replay`, `import` and `export` read the tenant through `currentTenant`, which tries again for a minute while the answer is stale, and then fails.

## The test

`TestApplyDecidesNothingByStaleSettings`.
