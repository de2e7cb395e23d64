# E379: "Get started" cannot be followed with a token that expires

Area: Storage, backups and imports

## How it showed

An outside test of f5a61808 found it, on the unchanged programs.

- **Kind** other
- **Takes** plain use: a team's first token has `--expires-in`.
- **Promise** "On a cluster that asks for tokens, yours needs the scopes `read`, `rules`, `dashboards` and `manage`" (docs/hosts.md).
- **Shown** 4 of 4 runs. Control, with a token that never expires: 0 of 2.

A team's token has those four scopes, and 90 days. The first step, `tidemark starter agent prometheus`, prints no script and exits with 1: "expires_in: a token cannot outlast the one that makes it". The command has no `--expires-in`, and no way to take an existing token. So the team cannot do what the error asks for.

## The cause

Sure. `printAgent` (cli/starter.go) always asks for a token without an expiry, and `checkRights` (api/access/own.go) refuses that.

## The same mistake elsewhere

By the code, the UI's Get started page sends the same request (`makeToken` in web/src/start/start.tsx). `token create --expires-in 90d` by a maker of 90 days is refused too, by seconds. Let a request ask for the longest life that its maker allows, and say when the agents' token will expire.

## The fix

A request for a token may say `at_most_as_maker`, and then gets the longest life that its maker allows. `tidemark starter agent` and the Get started page do, and say when the agents' token expires. `token create` still refuses a longer life than its maker's, and names the date.

## The test

`TestTheAgentsTokenOfAMakerThatExpiresEndsWithIt`. No test has the page's new line.
