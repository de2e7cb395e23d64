# E202: a copy takes the standby's own `confirm_seconds`, and pages for late samples after a takeover

Area: Joining, replacing and recovering

Harm: False pages

Cause: Recovery and standbys

**This bug is open.**

## Known issue

A copy takes the standby's own `confirm_seconds`, and pages for late samples after a takeover. No test shows it yet.

## How it showed

An outside test of f5a61808 found it, on the unchanged programs.

- **Kind:** false page
- **Takes:** a rare combination: a standby with its own `_default`, as with `follow --tenant`, that sets `confirm_seconds`
- **Promise:** "Copied: Settings" (docs/regions.md, F3), and alerts "never fire on data that is merely late" (the brief).
- **Shown:** 3 of 3 runs. The control, without that default, passes.

The tenant has the default `confirm_seconds`, which is `null`. The standby's `_default` has 0. The copy has 0 too, and nothing says so. After a promotion, one host's samples are 15 s late, and `HostDown` pages. With the tenant's own setting it does not.

Of 16 defaults that were set differently at the standby, only this one and `partitions` got through.

## The cause

Sure. `state.overridesFor` (cluster/catalog/mirror.go) pins each setting that differs as an override. The first cluster's value is `null`, and an override of `null` means "use the template".

## The same mistake elsewhere

Any later setting whose default is `null` will do the same. A setting that is equal at both ends is not pinned, so by the code an edit of the standby's `_default` applies to the copies during a cut, and after a promotion.

The reverse also holds: a differing `loss_accepted_until` was pinned, so the documented `tenant set _default loss_accepted_until` would not reach that tenant.

Store a copy's settings whole, apart from the standby's template.
