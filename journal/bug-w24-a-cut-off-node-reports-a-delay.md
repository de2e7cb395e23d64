# W24: a node that is cut off reports a delay that there is not

**This bug is open.**

## How it shows

One node reaches the Alertmanager, but no other node, for five minutes. The others evaluate on time. It raises `TidemarkAlertsDelayed`, which is critical, and says that it may be the one that is cut off. Since [N14's fix](bug-n14-nobody-reports-a-lost-partitions-groups.md) it does so for every tenant with rules, and not only for those of its own replicas.

## The cause

The node sees exactly what it would see if all the others were down, and then it must page.

## The test

`TestANodeThatIsCutOffRaisesNoAlertForGroupsThatAreOnTime`, in `internal/ruler`.

## What was tried

No choice that the node makes by itself can be right in both cases, since it cannot tell them apart. Undoing N14's fix would trade this page for a missed one. A fix needs a witness that both sides reach. The Alertmanager could be one, if the majority posted a short-lived alert that inhibits this one, but that needs a rule in its configuration. It has not been built.
