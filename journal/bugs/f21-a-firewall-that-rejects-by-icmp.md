# F21: a firewall that rejects by ICMP looked like a process that had ended

Area: Late data

## How it showed

A second reader of [F18](f18-a-host-that-died-with-a-node-never-paged.md) joined two network namespaces, and put a plain `reject` of nftables before a port. Five idle connections had a lifeline's socket options, while others were tried as a node would try them.
Of those tries 30 were refused, and 9 timed out. All five idle connections timed out after 30 s. A refusal after a lifeline had timed out counted as the end of the process, so senders that kept to that node would page. We did not play it through to a page.

## The cause

A plain `reject` answers by ICMP, and Linux limits how many of those it sends. The keep-alives got none. The story `late-split` rejects with TCP resets, which have no such limit.

## The fix

Only a lifeline that the other side closes in good order shows that a process has ended. That also mends a firewall that first drops packets, and later rejects them.

## The test

`TestAFirewallThatRejectsIsToldFromAProcessThatHasEnded` [now demands that](../changed-fault-tests.md#a-lifeline-that-times-out) of a timeout, and fails without the fix. The trial in namespaces used bare sockets, so the fix does not change it, and we did not repeat it.

## What it cost

If a machine loses power and comes back without its node, hosts that died with it now wait until the node is back or removed, or their tenant is released. They used to page a horizon after the machine's return. `TidemarkAlertsDelayed` says so.

## How it was attacked

A second reader saw the test fail when a timeout counts as an end, and when an orderly close does not. They tried no real firewall.
