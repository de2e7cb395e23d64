# Real agents in a rolling restart

`TestNodesAreRestartedInTurn` in `test/agents` failed at its first run. It demanded that no source is ever awaited, behind the balancer of the other stories, which sends everything to a stopped node for 13 s.
That is an outage of the whole way in. A sender of HTTP was awaited just as those of gRPC were, and that is what is promised. No point was lost, and nobody was paged.

It is now two stories. `prompt` has the old assertion, behind a balancer that drops a node within its notice of 3 s. `slow` has the old balancer and all assertions about points and pages, and demands that no source is taken to know only one node.
With `isBalancersGRPCPort` switched off, `prompt` fails.

Second reading: agreed, the two are as strict about what is promised. The failed run's answers say that probes of `--external-url` had failed, and a wait is then what keeps pages from being false. No assertion about points or pages changed.
The reader played `slow` once on bc355a31, where it passed, and once with `isBalancersGRPCPort` switched off, where it failed. Two weaknesses remain. `slow` looks for the words "the only node", so rewording that message would disarm it.
And neither the old story nor the new ones bound the watermarks' delay, which was 118 s in `slow`.
