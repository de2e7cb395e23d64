# Fine print: upgrading

The constants and rare cases behind [the manual's page](../../docs/upgrading.md), whose headings these follow.

## For scripts

`GET /admin/upgrade` and `tidemark upgrade --json` give the `cluster_version`, the `newest_version` that any node supports, the `stage`, and the nodes that it is `waiting_for`.

| `stage` | Means | Can go back |
|---|---|---|
| `mixed` | Only some nodes run the new release. | Yes |
| `unfinalized` | All do. | Yes |
| `finalizing` | Some have yet to confirm the new version, or to be upgraded in a full stop. | No |
| `finalized` | There is nothing to do. | No |

`POST /admin/upgrade/finalize` returns the same at once, or 409 if it is refused. It is safe to repeat.
To find an upgrade that somebody forgot, look for `tidemark_newest_supported_version > tidemark_cluster_version` in the nodes' metrics.

## How it works

A cluster has a *version*, a small number that stands for a set of formats on disk, in the bucket and between nodes. Each release writes the newest version of the release before it, and any that it adds.
Until you finalize a rolling upgrade, a new node leaves nothing that an old one could not read. After long outages, it may still return expired points that an old one hides. A new cluster starts at the newest version that all its first nodes support.

When you finalize, each node first records the new version on its disk, where an older release will find it and refuse to start. The cluster's version rises once all have done so.
Data that is already stored is not converted, and later releases go on reading it.
