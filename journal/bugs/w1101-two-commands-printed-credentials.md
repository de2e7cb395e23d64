# W1101: `diff` and `starter agent` printed credentials

Area: Queries, the UI and the commands

**This bug is fixed.** It was in no release.

## How it showed

- With an administrator's token, `diff` and `apply --json` printed `alertmanager_urls` in full, the stored ones too. The manual said that `diff` prints no secret, and it is meant for CI, whose logs many can read.
- If the caller's token was the password in `--url`, `starter agent` wrote it into the script for every host, while it said that the script's token may only write. It also sent that address as a parameter, which a proxy would log.

## The fix

That setting is a change by itself, with no values. The address loses its user and password before it is sent.

## The test

`TestTheCommandsForTeamsPrintNoCredential` in `test/cluster`.
