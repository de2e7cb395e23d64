# Everything as code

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

## Tests of rules

promtool refuses `cpu.load > 4` and `namespace:`. Prometheus's rule manager with our parser would have been less code, but would test another ruler than the one that pages. So a test runs `rules.Trial`, as a replay does.
One surprise: in an alert's state the time 0 means "not firing", and every promtool test begins at 0. The trial's state runs a millisecond ahead for that.

As a check, the 16 test files in Prometheus's own `cmd/promtool/testdata` were run by both programs. They agree on each: 7 pass and 9 fail.
