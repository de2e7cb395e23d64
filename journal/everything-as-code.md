# Everything as code

Date: 2027-01-10. Status: current.

**The problem.** In a trial a rule file was deleted, `rules diff rules/*.yml` exited with 0, and its rules kept running. One file applied from two folders ran twice. Both follow from the unit being a list of files,
named from the working directory. The unit is now a folder, and a namespace is the path within it.

| Question | Choice | Why not the other |
|---|---|---|
| What is a file? | Its extension says, beside two names at the top. Any other YAML must be rules or a test | Telling by content would pass over a rule file with a misspelt `groups`, and `--prune` would then delete its rules |
| Does `diff` show what has no file? | Yes, unless `--prune=false` | That silence was the complaint |
| Does `--prune` delete the pager, or reset settings? | No | A folder that never had a pager would end the tenant's pages and silences. Nothing records whether the team or the operator chose a setting |
| How is a pager compared? | By the node, at `/alertmanager/config/compare` | `GET` hides secrets, so a client would either miss a changed key or post on every run. A `dry_run` parameter would be ignored by a node of the last release, which would save the configuration |
| Who owns a limit in `settings.yml`? | The team, whoever applies it | Otherwise one folder would mean two things, by the token |
| CRLF | Becomes LF when a file is read | A template checked out on Windows would differ from the same one on Linux, and two CI jobs would undo each other |

## What `--prune` may delete

The first version refused only a folder with nothing in it, unless that had an entry called `rules` or `dashboards`. A second reader emptied a tenant with eight ordinary mistakes ([W1100](bugs/w1100-a-wrong-folder-emptied-a-tenant.md)).

| Option | Verdict |
|---|---|
| An empty folder `rules` means "no rules" | Removed. A submodule that is not checked out, and jsonnet that is not built, look the same |
| Refuse a folder that has no dashboards | A team that makes its dashboards in the UI could then prune its rules only by losing those. Such a folder now leaves them alone |
| Refuse a folder that shares nothing with the tenant | Most tenants share the starter pack, so another team's folder would pass |
| Refuse to delete over half of a kind, without `--force` | Chosen. A wrong folder that has half of the tenant's groups still deletes the others |
| Record in the tenant which folder each thing came from | Exact, but a folder has no name that survives a checkout, and it needs a new stored format. Not tried |

## Tests of rules

promtool refuses `cpu.load > 4` and `namespace:`. Prometheus's rule manager with our parser would have been less code, but would test another ruler than the one that pages. So a test runs `rules.Trial`, as a replay does.
One surprise: in an alert's state the time 0 means "not firing", and every promtool test begins at 0. The trial's state runs a millisecond ahead for that.

As a check, the 16 test files in Prometheus's own `cmd/promtool/testdata` were run by both programs. They agree on each: 7 pass and 9 fail.
