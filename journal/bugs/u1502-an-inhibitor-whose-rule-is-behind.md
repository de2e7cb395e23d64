# U1502: an alert pages while the rule that would inhibit it catches up

Area: Rules and the pager

Harm: False pages

Cause: Delivery of pages

**This bug is open.** It is the part of [T711](t711-a-withheld-alert-inhibits-nothing.md) that has a fix.

## Known issue

Just after a cut, a true warning can page while the rule of a critical alert that would inhibit it is still catching up on samples that have arrived. No test shows it yet.

## The fix that is left to build

The stored points tell the two histories of T711 apart here. The pager can hold a target of an inhibition rule while a group that may give its source is behind the tenant's watermark. That wait ends as the group catches up, and a silent site does not start it. This is by reasoning.

The pager's plan asks only about spells that it has, and here the source has none yet. It would need a question by the rule's name, to all the tenant's partitions, for each new target. Nothing of this is built.
