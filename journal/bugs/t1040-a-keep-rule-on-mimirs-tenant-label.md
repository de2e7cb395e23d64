# T1040: a `keep` rule on `__meta_tenant_id` dropped every write

Area: Queries, the UI and the commands

An outside test of clients and connectors found it.

## How it showed

Mimir shows drop rules the tenant's name in that label. Here no series has it, so such a `keep` matched nothing, and every write got 204 and was dropped.

## The fix

**The rule:** a setting that cannot be honoured is refused with the cause. A rule that reads the label now gets 400. Each tenant has rules of its own, so nobody needs it.

A rule that is already stored stays in force, since replicas of two releases must read a catalog alike. A restore leaves such a setting out, as it does any that is refused.

## The test

`TestADropRuleOnMimirsTenantLabelIsRefusedButStillRead` in `tenant`.
