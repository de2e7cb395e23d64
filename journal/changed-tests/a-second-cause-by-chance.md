# A second cause that came only by chance

`TestAWaitForAPausedNodeIsNotBlamedOnTheLoadBalancerOrALimit` once waited five minutes to click "And 1 more cause". A paused node need not give a second cause: in a run that watched `/admin/held`, there was only ever one.

The test now adds one to each answer in the browser, after it has checked the real cause. Its assertions are the same, and the page of alerts still gets the node's own answers.
