# E378: an `admin` token that expires makes tokens that never do

Area: Tenants, strangers and overload

## How it showed

An outside test of f5a61808 found it, on the unchanged programs.

- **Kind** access
- **Takes** plain use.
- **Promise** "A token cannot outlast the one that made it" (docs/teams.md). "A token that expires cannot make one that outlasts it" (journal/self-service.md).
- **Shown** 3 of 3 runs. Control, in which the new token has a shorter life: 0 of 2.

An operator gives somebody an `admin` token for an hour. With it, `tidemark token create --scopes admin` makes one that never expires, and so does `--tenant shop --scopes write`. When the first has expired and gets 401, the second still works. It is not suspended, since an expiry is no revocation.

The same token gets 403, "a token cannot outlast the one that makes it", for the same request at `/api/v1/tokens`. But the command tries `/admin/tokens` first.

## The cause

Sure. Only `issueOwn` calls `checkRights` (api/access/own.go). `issue` (tokens.go) has no such check.

## The same mistake elsewhere

`importToken` has none either, as in E523. Check the lifetime in `state.grant`, which every new token passes.

## The fix

`checkLife` is asked by all three routes that make a token.

## The test

`TestNoTokenOutlastsTheOneThatMakesOrImportsIt`.

## What it costs

An `admin` token that expires must give `expires_in` for the tokens that it makes.
