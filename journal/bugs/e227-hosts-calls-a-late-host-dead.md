# E227: `tidemark hosts` calls a host dead while its gap is not yet confirmed

Area: Late data

## How it showed

An outside test of f5a61808 found it, on the unchanged programs.

- **Kind:** wrong answer
- **Takes:** an ordinary fault: one host's link is down for 100 s. Default settings
- **Promise:** "dead: Silent for over 90 s, and that can no longer be late data. awaited: Silent, but its gap is not yet confirmed" (docs/hosts.md)
- **Shown:** 3 of 3 runs, one of them outside the script. The control, a host that has really died and is listed after the confirmation: 0 of 1

Hosts are scraped once a minute, which the page allows. One is cut off just before its next sample. When that sample is 60 s overdue, `tidemark hosts` and `/api/v1/hosts` list the host as `dead`.

The samples then arrive, 95 s late at most. The host is `alive` again, and `HostDown` has rightly waited and never paged.

A script that replaces the hosts in `--state dead` would have removed a live one.

## The cause

Sure. `census.stateOf` (`internal/api/starter/hosts.go`) counts `confirm_seconds` from the host's last sample. Rules count it "from when the first missing sample was due" (docs/rules.md). So the list is one scrape interval early: 15 s with the starter's agents, and up to 60 s otherwise.

## The same mistake elsewhere

By reading: a rule's gap does not age while Tidemark is out of its sender's reach (`NewConfirmation`), and the list's does.

Have the list ask for gaps as a rule does, with `AskForOverdue` and the tenant's `Confirmation`, in place of a second calculation.

## The fix

The list asks the nodes for the gaps of the silent hosts, by the `Confirmation` that rules use.

## The test

`TestAHostThatMayBeRunningIsNotDeadAndGetsItsTimeToStop`.
