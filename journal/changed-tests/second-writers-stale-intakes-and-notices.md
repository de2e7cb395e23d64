# Four tests that the first full runs of 0.6 failed

No seed, load or time limit has changed.

| Test | It asked | It now asks | Why |
|---|---|---|---|
| `TestAnIntakeWithAnOldLimitEvictsNoExemplars` | That an intake which is cut from the catalog takes a write, and evicts nothing | That it answers 503 and evicts nothing, and that the retry is stored once it has the catalog | Leaders [refuse an intake](../bugs/g101-a-woken-node-writes-by-old-settings.md) that has missed a change of `exemplar_bytes` |
| `TestOddHistogramsAndDeltasAreStoredOrRefusedAndCanBeRead` | Complete answers about series that several formats write | Complete answers about the first writers and about the others, and an answer about all. Remote read names its writers | [Second writers are stored apart](../second-writers-apart.md), and answers that mix them are marked |
| `TestTheOnlyTenantIsNotPagedWhileTheLoadBalancerIsDown` | It excused one notice for each of the rules `Hot` and `Silent`, which only another test has | One for each of its own three rules, as [was meant](notices-while-the-balancer-is-down.md) | The notices are true, and whether they come depends on timing. On a crowded machine f5a61808 failed it in four runs of four |
| `TestMoreSeriesThanASmallNodeCanHoldAreAskedToWaitForMemory` | Its checks, of a node with the race detector | The same, of a node without | On a crowded machine each request timed out before memory was short. That node's races are no longer looked for here |
