# Real agents in a rolling restart

`TestNodesAreRestartedInTurn` in `test/agents` failed at its first run. It demanded that no source is ever awaited, behind the balancer of the other stories, which sends everything to a stopped node for 13 s.
That is an outage of the whole way in. A sender of HTTP was awaited just as those of gRPC were, and that is what is promised. No point was lost, and nobody was paged.

It is now two stories. `prompt` has the old assertion, behind a balancer that drops a node within its notice of 3 s. `slow` has the old balancer and all assertions about points and pages, and demands that no source is taken to know only one node.
With `isBalancersGRPCPort` switched off, `prompt` fails.

Second reading: none yet.
