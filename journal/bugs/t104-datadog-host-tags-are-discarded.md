# T104: The tags in a Datadog Agent's configuration get 202 and are discarded, so selectors on them match nothing

Area: Queries, the UI and the commands

Harm: Wrong answers

**This bug is open.**

## Known issue

The tags in a Datadog Agent's configuration get 202 and are discarded, so selectors on them match nothing. It takes plain use.

## How it showed

An outside test of 1a1dfa2e found it. Shown: 3 of 3 runs on a real node, with requests made by hand and no real Agent; the control without the trigger passed 3 of 3.

An Agent does not put the `tags:` of datadog.yaml, or `DD_TAGS`, on its series. It sends them as `host-tags` to `/intake/`, and expects the server to attach them by the host's name. That is the usual way to give a host its region or team.

The script sends `region:eu` for the host `a` in that way, and then `cpu.load` of 9. Both get 202 without a warning.

`cpu.load{region="eu"} > 4` is empty and complete, so such an alert could never fire. The control puts the tag on the series.

The manual does say that "host metadata" is not stored. It does not say that this includes the team's tags, and its own example has such a tag. So this lies between a bug and a gap in the manual.

## The cause, as the tester gave it

I am sure of it. `DatadogHandshake` in internal/api/writeapi/datadog.go gives `/datadog/intake/` to `discard`.

## The same mistake elsewhere, and a fix that would end its whole kind

By reading, counts and sketches lack these tags too, so a `keep` rule on one would drop all of an Agent's series with 202.

Keep each host's tags, and attach them. At least tell the tenant, as for Telegraf's strings, and have docs/agents.md say how to make an Agent put them on its series.

## What has been tried

No fix has been tried yet.

## The test

`TestTheHostTagsOfADatadogAgentBecomeLabels` in `test/cluster` shows it.
