# G351: a deletion by a host tag beyond the first 512 took other series than its preview

Area: Tenants, strangers and overload

## How it showed

An outside test of 5805f5d4 found it. After 512 other keys, two hosts announced `stage:prod` and `stage:test`. The preview of deleting `load{stage!="prod"}` listed one host, and the deletion took both.

## The cause

[E170's fix](e170-keys-of-host-tags-are-used-up-for-good.md) lets in keys that the catalog has no room for. Queries allow for those, but the check of a deletion's selector went by the catalog's list alone.

## The fix

In such a tenant the check also reads the announcements' label names. If it cannot read them all, the deletion gets 503.
To refuse every label but `host` would have been one line, but that tenant could never again delete by `job`.

Retention rules, drop rules and tokens' selectors still pass with such a key. They are then treated as those that are older than their tag, which spares a host's series. That is by reading.

## The test

`TestADeletionCannotNameAKeyThatFoundNoRoom`, in `internal/query`.
