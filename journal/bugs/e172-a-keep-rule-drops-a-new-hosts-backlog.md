# E172: a rule that keeps `env=prod` drops a new production host's backlog, with 202

Area: Tenants, strangers and overload

## How it showed

An outside test of f5a61808 found it, on the unchanged programs.

- **Kind:** lost data
- **Takes:** an ordinary fault: a Datadog host starts during an outage, in a tenant with a `keep` rule on a host tag
- **Promise:** Only "a series that the tenant has chosen to drop gets 2xx and is not stored" (docs/guarantees.md). An announcement "also covers the day before it, where no earlier announcement does" (docs/agents.md).
- **Shown:** 3 of 3 runs. The control, without the rule, passed 1 of 1.

A tenant keeps only `env="prod"`. A host with that tag starts while Tidemark cannot be reached. Five minutes later its announcement is stored, and then its 20 queued flushes, newest first. The script sends that order itself.

All get 202. Only the flush that is dated after the announcement is stored. The other 19 are dropped for good, and the answer is complete and has no warning. Without the rule all 20 are stored, and `cpu{env="prod"}` selects them all.

By the code, each new host also loses whatever is dated before its announcement in good health, such as its first StatsD bucket.

## The cause

The host is stamped so that the rule sees `env`. But `Learned.Announce` in internal/tenant/learned.go gives the time before a first announcement no tags, where the join lets it cover a day. `tagAsOf` in decode/datadog_stamps.go goes by each point's time, and the filter then sees no `env`. Sure.

## The same mistake elsewhere

A `drop` rule lets such points through, and a token's selector or a retention rule misjudges them (by reading). Let rules see the tags that a query would give. Before a host's first announcement, answer 503 and drop nothing.

## The fix

Drop rules now ask [one source of tags](../one-source-of-host-tags.md) for a series that lacks a label which they read. Before an Agent's first announcement its flush gets 503. The keys of a host that is stamped for a rule are noted too, so queries find its early points, and retention rules spare them.

## The test

`TestADropRuleSeesTheTagsOfPointsFromBeforeTheirAnnouncement` in `test/cluster`.
