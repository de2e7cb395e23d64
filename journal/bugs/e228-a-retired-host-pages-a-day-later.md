# E228: with `retention_days=1`, each retired host pages a day later

Area: Late data

## How it showed

An outside test of f5a61808 found it, on the unchanged programs.

- **Kind:** false page
- **Takes:** plain use: the starter pack, in a tenant that keeps one day
- **Promise:** "To spare yourself the page, retire a live host and stop it within ten minutes." (docs/hosts.md)
- **Shown:** 3 of 3 runs, one of them outside the script. The control, with the default retention: 0 of 1. To spare the day, the script writes the host's samples and the documented mark with yesterday's times

A live host is retired, and stops three minutes later. Nothing pages. Exactly a day after the retirement, `HostDown` pages for it as critical, and `tidemark hosts` lists it as `dead`.

With autoscaling, and the shutdown hook that the page recommends, that is one critical page for each host that sent a sample for some time after its hook.

`tidemark rules` notes from the start that the rule "looks back further than the tenant's retention_days". `tidemark starter install` succeeds.

## The cause

Sure. The mark `tidemark_tenant_host_retired_timestamp_seconds` is one sample at the time of the command (`serveRetire` in `internal/api/starter/hosts.go`). The host's last sample is up to ten minutes later.
The rule reads the mark over 25 h, so that it outlasts the host's 1 d. But the retention hides the mark first, while the last sample is still in range.

## The same mistake elsewhere

By reading: a `retention_rules` entry of one day that matches the mark does the same.

Let the mark outlast the samples that it covers. For example, make the hosts' range 23 h, or keep marks outside the retention.

## The fix

The alert and the list forget a host that has been silent for 23 hours, which is before a retention of one day can hide its mark. A pack that is installed already must be installed again.

## The test

`TestThePackIsValidAndItsAlertAgreesWithTheListOfHosts` and `TestAHostThatMayBeRunningIsNotDeadAndGetsItsTimeToStop`.
