# E202: a copy takes the standby's own `confirm_seconds`, and pages for late samples after a takeover

Area: Joining, replacing and recovering

## How it showed

An outside test of f5a61808 found it, on the unchanged programs.

- **Kind:** false page
- **Takes:** a rare combination: a standby with its own `_default`, as with `follow --tenant`, that sets `confirm_seconds`
- **Promise:** "Copied: Settings" (docs/regions.md, F3), and alerts "never fire on data that is merely late" (the brief).

The tenant has the default `confirm_seconds`, which is `null`. The standby's `_default` has 0. The copy has 0 too, and nothing says so. After a promotion, one host's samples are 15 s late, and `HostDown` pages. With the tenant's own setting it does not.

Of 16 defaults that were set differently at the standby, only this one and `partitions` got through.

## The cause

As the code was at f5a61808:

`state.overridesFor` (cluster/catalog/mirror.go) pins each setting that differs as an override. The first cluster's value is `null`, and an override of `null` means "use the template".

## The fix

`confirm_seconds` is pinned to the value that its null stands for. A change of the standby's `_default` first pins the old values in all copies. A pinned `loss_accepted_until` goes when `_default` gets one after the promotion.

The settings are not kept apart from the template, as was first planned. A restore, a team's ceilings and the acceptance of losses all tell a tenant's own values from inherited ones by its overrides, and each would have needed a third kind.

## The tests

`TestACopyHasItsOriginalsSettingsWhateverTheStandbysDefaults`, which also fails if another default becomes null.
