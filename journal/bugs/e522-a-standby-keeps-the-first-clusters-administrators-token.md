# E522: a standby keeps the first cluster's administrator's token

Area: Joining, replacing and recovering

## How it showed

An outside review of f5a61808 found it in the journal, the manual and the code.

- **Takes:** Plain use of a standby
- **Promise:** A7: only a token's hash is kept

The first cluster's administrator's token lies in clear in the standby's catalog, on every node's disk. It stays in the log after the link ends. Whoever reads one such disk owns the first cluster.

## The cause

The routes that a standby asks needed the scope `admin`, so the link kept the token that the operator gave.

## The fix

`follow` has the first cluster make a token with the scope `standby`, which reaches only the four routes under `/admin/regions/`, and keeps that. It keeps one that the same administrator has made before, and revokes one that it replaces. The price is that a first cluster which is recovered has to confirm that token, or has lost it, where `--admin-token` went on working. A link from before version 12 keeps its token until `follow` is run again.

## The tests

`TestAStandbyKeepsNoAdministratorsToken` and `TestEveryRouteIsGuarded`.
