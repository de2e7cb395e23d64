# E224: a host that is retired, and stopped within ten minutes, pages all the same

Area: Late data

## How it showed

An outside test of f5a61808 found it, on the unchanged programs.

- **Kind:** false page
- **Takes:** an ordinary fault (the host's samples are over 90 s late as it is retired), or plain use (it is retired twice). The starter pack, with default settings
- **Promise:** "To spare yourself the page, retire a live host and stop it within ten minutes." (docs/hosts.md)
- **Shown:** 3 of 3 runs. The control, whose link is well: 0 of 1

A host's link is down for 97 s, so it is listed as `awaited`. `tidemark hosts retire` answers "Retired 1 host". The link returns, and the host is stopped 31 s after the command. `HostDown` pages as critical.

The same follows a second retirement (one run of 13 minutes, not in the script). A host is retired, and its shutdown is put off. After 575 s it is retired again, which also answers "Retired 1 host". It stops 60 s later, and pages. A host that was retired only at that later time does not.

## The cause

Sure. `serveRetire` (`internal/api/starter/hosts.go`) grants the ten minutes only in the state `Alive`.

- For `Awaited`, the mark is the present, though that state means that the host may be alive. Its next sample undoes the retirement.
- For `Retired` it writes nothing, though the host may still be running on its first ten minutes.

## The same mistake elsewhere

By reading: a host is also `Awaited` while its whole site is cut off or a partition does not answer. So a shutdown hook that calls `POST /api/v1/hosts/retire` then has no effect.

Grant the ten minutes, from now, to every host that is not known to be dead.

## The fix

Every host that is not known to be dead gets ten minutes from now, also if it was retired before.

## The test

`TestAHostThatMayBeRunningIsNotDeadAndGetsItsTimeToStop`.
