# E170: the 512 keys of host tags count for all time, so a host with two tags can lose both

Area: Tenants, strangers and overload

## How it showed

An outside test of f5a61808 found it, on the unchanged programs.

- **Kind:** wrong answer
- **Takes:** plain use over months: a host tag without a value that changes, such as `build-1234` or a machine's ID
- **Promise:** "a tenant's hosts may have 512 different keys" (docs/agents.md). An answer with `"complete": true` reflects what was acknowledged (docs/guarantees.md).
- **Shown:** 3 of 3 runs. The control, with `build:1234`, passed 1 of 1.

A tag without a value is a key of its own. One host announces `env:prod` and `build-N`, with another N at each deploy. No more than two keys are ever in use.

After 511 deploys, the next announcement gets 400, "too many different keys of tags". The host loses all its tags, `env` too. Its samples get 202. `cpu{env="prod"}` is then empty, complete and without a warning, so an alert that selects by `env` never fires for it.

Every later announcement with a new key fares the same. Deleting all of `datadog_host_info` frees no key, and we found no command that does.

## The cause

`TagKeys.With` in internal/tenant/tagkeys.go only adds: a key "stays for good". The manual speaks of what hosts have. `announce` in internal/intake/hosttags.go refuses the whole announcement for one key. Sure.

## The same mistake elsewhere

`Repeated` never shrinks either. One Datadog series with a host and a different `host:` tag puts `host` there, and `tidemark delete '{host="a"}'` then gets 400 (seen once, by hand), though the manual says "Select by `host`".

Store the tags whose keys fit, and warn of the rest. Date each key, and forget it with its last announcement.

## The fix

Once a key finds no room, the catalog notes only that, and [queries take any label for a host's tag](../one-source-of-host-tags.md). The announcement is stored whole. A selector may always name `host`, even if some series has had two values for it.

## The test

`TestAHostKeepsItsTagsThoughItsTenantHasHadTooManyKeys` in `test/cluster`, and `TestAKeyThatFoundNoRoomIsJoinedAllTheSame` in `internal/query`.
