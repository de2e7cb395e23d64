# A second cause that came only by chance

`TestAWaitForAPausedNodeIsNotBlamedOnTheLoadBalancerOrALimit` once waited five minutes to click "And 1 more cause". A paused node need not give a second cause: in a run that watched `/admin/held`, there was only ever one.

The test now adds one to each answer in the browser, after it has checked the real cause. Its assertions are the same, and the page of alerts still gets the node's own answers.

## The second reader's verdict

As strict, by reading: no assertion or limit changed, the real cause is checked before the answers are altered, and the click still has to open a list with an entry. The added cause is a copy of the node's own first one, so it can neither add nor hide a word that the last check forbids. The test does not show that a node ever gives a second cause, which it did only by chance before.
