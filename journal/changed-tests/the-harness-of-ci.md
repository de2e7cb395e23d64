# The harness of CI

No test's seed, load, limit or assertion changed when [CI was made shorter](../shorter-ci.md). How the tests are started did:

- `test/pool` runs each top-level test in a process of its own. Its suites `race`, `slow`, `e2e` and `s3` are what `make test`, `test-slow` and `test-e2e` ran at 8159ec6b, with the same flags and programs.
- Each run of `test/faults` has a process of its own, whose senders have a higher priority than its nodes. There are three runs at a time for every four cores, where there was one for every three.
- Three unused variables left `test/promises`, which ruff found.
- `TestThePagesShowAStalledPartitionAndADeadNode` expects the headline "has no leader" for its stalled partition, since the UI now tells that from "is behind".

Second reading: agreed. By comparison with 8159ec6b, every suite still runs with its flags and its program, and the fault runs have the same seeds, loads and limits. We planted seven failures: a subtest, a panic, a race, a skip, an exit with 0, a fuzz seed and an example. The pool failed for each.
The status of each stage reaches `.ci/run`, also that of the one in the background. The priority changes who is starved on a full machine, and not what is demanded of the nodes.
The reader reported one hole: the tests of `lab/bench` start nodes, but were in the stage that builds their program. They now run with the clusters.
