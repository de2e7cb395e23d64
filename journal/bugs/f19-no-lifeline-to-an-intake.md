# F19: a node that had only called the leader was taken for ended behind a firewall

Area: Late data

## How it showed

A second reader of [F18](f18-a-host-that-died-with-a-node-never-paged.md) let one node call another, as a node that is only an intake calls a leader, and then had the leader's connections to it refused. The network said that its process had ended.
Senders that roam and keep to that node would then get one horizon, and page. We saw it in the network's tests, and did not play it through to a page.

## The cause

A node kept lifelines only to the peers that had answered its own calls. A leader need not call an intake until that has fallen silent, which is too late.

## The fix

Whatever comes directly from a member now starts a lifeline to it, be it a call or an answer. A peer that has only called is still not tried as a relay, since nothing checks that it answers.

## The test

`TestAPeerThatHasOnlyCalledHasALifelineToo` first showed it. It failed before the fix, and passes now.

## What it cost

Each node has one more idle connection to each peer that only calls it. We did not measure that in a large cluster.

## How it was attacked

A second reader read the fix, and saw the test fail when a peer's calls do not count as a sign of life. They ran no case of their own.
