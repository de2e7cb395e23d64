# W1100: `apply --prune` with a wrong folder emptied a tenant

Area: Queries, the UI and the commands

**This bug is fixed.** It lost rules and dashboards, and so pages. It was in no release.

## How it showed

Each of these deleted all of a tenant's rules, all its dashboards, or both, and exited with 0:

- the subfolder `dashboards` or `rules` in place of its parent;
- a folder `rules` with only jsonnet in it, or an empty one, as a submodule leaves;
- a file called `rules`, as in a Debian package, or where git has checked a symbolic link out as a file;
- an empty folder `dashboards`, or a YAML file of comments;
- another team's folder.

A rule file that also had the key `tests` was taken for a test and passed over, so its rules were deleted too.

## The fix

A folder without rules, or without dashboards, leaves that kind alone. One that lacks over half of a kind is refused. `--force` lifts both, and [the decision](../everything-as-code.md#what---prune-may-delete) has the other options. A file is passed over as a test only if all of it is one.

## The test

`TestAWrongFolderPrunesNothing` in `test/cluster`.
