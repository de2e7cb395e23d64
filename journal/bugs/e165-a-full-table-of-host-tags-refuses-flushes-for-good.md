# E165: once a tenant's table of host tags is full, a new Datadog host's flushes get 503 for good

Area: Tenants, strangers and overload

## How it showed

An outside test of f5a61808 found it, on the unchanged programs.

- **Kind:** crash or hang (writes that never succeed)
- **Takes:** plain use: some thousands of Agents with `expected_tags_duration`
- **Promise:** "A tenant within its limits can write within 10 seconds while its partitions have a majority" (docs/guarantees.md).
- **Shown:** 3 of 3 runs. The control, with half as many hosts, passed 1 of 1.

Agents that add their host's tags are stamped, and a tenant has 2 MiB for that. Entries stay for three days, so short-lived hosts fill it too. The script uses 42 hosts with long tags. `--small` uses 20 tags of 30 bytes, and was full at 2,690 hosts (1 of 1).

One more host's flush is meant to be stored with a warning. It gets 503 at each of 11 tries in 25 s, on a healthy single node, and none of it is stored. The answer says: "the catalog has no reachable majority; bring its nodes back". An Agent keeps retrying such a flush.

An announcement that needs a stamp, because a rule names its key, gets the same 503 in place of the intended 400.

## The cause

`setLearned` in internal/cluster/catalog/learned.go returns the bare `tenant.ErrLearnedFull`. `Replica.exchange` passes on only an `*Invalid` as a refusal, so this one becomes a failed call. `askLeader` proposes it again until time runs out, and returns `ErrUnavailable`. The branches for that error in `followAgent` and `unstoredTags` are never reached. Sure.

## The same mistake elsewhere

`noteTagKeys` returns `ErrTooManyTagKeys` bare too. Make every error of `applyAttempt` but `errVoid` a refusal.

Beware: `learner.learn` gives one change's error to all of the tenant's requests for 5 s. Once this error arrives, `noteRepeated` would answer an unrelated flush with 400.

## The fix

Every error of a change that the catalog has applied is now a refusal. A full table is no longer passed on to the tenant's other requests, and for five seconds a node proposes no further new host. An announcement whose stamps do not fit gets 202 and a warning. Its tags are joined, and drop rules get them from [one source of tags](../one-source-of-host-tags.md).

## The test

`TestAFullTableOfStampsRefusesNoSample` in `test/cluster`.
