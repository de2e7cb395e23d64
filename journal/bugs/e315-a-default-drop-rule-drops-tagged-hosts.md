# E315: a drop rule on `_default` may name a host tag, and then drops the hosts that it should keep

Area: Tenants, strangers and overload

## How it showed

An outside test of f5a61808 found it, on the unchanged programs.

- **Kind:** lost data
- **Takes:** plain use
- **Promise:** "Deletions, retention rules, drop rules and tokens' selectors go by stored labels. Creating one gets 400 if it names the key of a host tag" (`docs/agents.md`, "Host tags").
- **Shown:** 3 of 3 runs. Control (the rule is there before the host's announcement): 0 of 1.

A Datadog host has the host tag `env:prod`, and queries show `load{env="prod"}`. The operator sets `metric_relabel_configs` that keep only `env=prod`.

For the tenant, that gets 400, as promised. For `_default` it succeeds. From then on each flush of the host gets 202 `{"status":"ok"}` and is dropped: 1 of 6 acknowledged samples is stored, and the answer is complete with no warning.

By the manual, the host is stored with its tags from its next announcement, which an Agent sends about every half hour. Until then every such host of every tenant loses all its samples, and looks dead.

## The cause

Sure. `checkTagKeys` in `internal/cluster/catalog/tagkeys.go` looks only at `s.tenants[c.Tenant]`, which is nil for the template. The rule is then applied to stored labels, which lack `env`.

## The same mistake elsewhere

By reading, setting a tenant's own rules to `null` passes too, since the check applies the change to the built-in defaults and not to the template. A retention rule on `_default` is also accepted, but `SparingHosts` kept it harmless in a run.

Fix: after any change of settings, compare the labels in force before and after, for each tenant that has `TagKeys`. Or let drop rules spare hosts as retention rules do.

## The fix

`checkTagKeys` now looks at every tenant that a change gives other rules, whether by the template or by a `null`. If such a rule comes into force all the same, as by a restore, it sees the tags from [one source of tags](../one-source-of-host-tags.md).

## The test

`TestNoTenantInheritsADropRuleThatNamesItsHostsTag` in `test/cluster`.
