# F9: a split by a firewall that rejects was not seen as one

Area: Late data

## How it showed

Five nodes were split into two and three by rejected connections. The far side stayed ready and refused writes, and the near side stopped waiting after 90 s: 129 false pages.

## The cause

A node that refuses connections was taken for dead.

## The fix

It counts as beyond a split if it still tells a probe that it is ready, over 3 s after it began to refuse. The probe goes to its own URL, or comes to it through `--external-url`.
Counting every such node would hold all tenants whenever two processes of five have crashed.

## The tests

`TestANodeThatRefusesConnectionsButServesIsBeyondASplit`. `TestNodesThatRefusePeersButAnswerProbesAreBeyondASplit` covers the probes of a node's own URL, on real processes. The script that first showed the bug, with five nodes and a firewall that rejects for four minutes, now pages nobody, with `--external-url` and without.

## What it cost

One request every 5 s from each intake to each that refuses it.

## What failed first

The first version used only the probes of `--external-url`, which the script does not set.

## How it was attacked

We tried an answer that a node gave just before it died. If the firewall rejects everything between the sides and there is no `--external-url`, it is not seen as a split. The [lifelines](f18-a-host-that-died-with-a-node-never-paged.md) that came later could tell, but only the wait for stranded series uses them.
A single node that is cut off is no such split: that case is [P14](p14-sender-keeps-to-a-cut-off-node.md).

A second reader added the test on real processes, and saw it fail without the probes. No test covers the same news from a probe of `--external-url`.
By reading, a probe fails if this machine does not trust the certificate at the node's URL, which is then like a firewall that rejects everything.
