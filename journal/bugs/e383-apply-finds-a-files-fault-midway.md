# E383: `apply` changes the tenant before it finds a file's fault, and misreads some files

Area: Storage, backups and imports

## How it showed

An outside test of f5a61808 found it, on the unchanged programs.

- **Kind** other
- **Takes** plain use.
- **Promise** "It checks every file first, and changes nothing if one is at fault." "Any other `*.json`" is a dashboard, and any other `*.rules` is rules. `diff` "prints neither the pager's secrets nor `alertmanager_urls`" (docs/as-code.md).
- **Shown** 3 of 3 runs. Control, with a syntax error: 0 of 2.

1. A group reads ahead into its own output (`record: q`, `expr: q offset -1m`), or has an `@` in the future. The file alone shows that. `rules check` exits with 0. `apply` sets the settings and earlier groups, and only then fails, so the tenant is half changed.
2. A dashboard `alertmanager.json`, or the rules `alertmanager.rules`, at the top is taken for the pager, and `settings.json` for the settings. The whole folder is refused.
3. If an address in `alertmanager_urls` lacks its scheme, `diff` prints it in the error, with its password. That goes into a pipeline's log.

## The cause

1. Likely: those two checks are only in the server's admission (api/rulesapi), and not in the parser that the commands share.
2. Sure: `folder.add` (cli/folder.go) matches those two stems whatever the extension.
3. The setting's check quotes the value.

## The same mistake elsewhere

Give rule groups a dry run at the server, as the pager has in `/alertmanager/config/compare`, and call it for all groups before the first change.

## The fix

`apply` makes the cluster's two checks of a single group as it reads the folder. Only YAML files can be the settings or the pager. The error for an Alertmanager's address no longer quotes it. Groups that read ahead into each other are still refused by the cluster, at their turn, as the manual says of any refusal.

## The test

`TestApplyFindsAFilesFaultBeforeItChangesAnything`.
