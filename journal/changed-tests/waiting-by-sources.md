# Waiting by sources

[The promise](../../docs/watermark.md) changed at cluster version 9: [why](../waiting-by-sources.md). The stories of `test/sim/alerts` now run at that version, with the same seeds. `-v8` plays them by the old rules.

## Histories that had no false page, and can have one now

| History | Why it is outside the promise |
|---|---|
| One host behind its tenant's own failing proxies | Health checks are no evidence any more. Its record is that of H28. `TestAHostBehindProxiesThatKeepEndingIsAwaited` stays, at version 8 |
| One sender of a source that is heard keeps to one cut-off node, or meets another node's failure at every try for over three horizons | Its record is that of a host that died with the node, whose page must come |
| A load balancer that `--external-url` does not name loses one node, or sends every try of a request to the far side of a split for three horizons | Founding and finalizing ask for the address |
| A pod moves to a silent source, and changes an aggregate that has none of its series, other than a count that falls short | Or every aggregate waits for two hours |
| A sender gives up unseen in a pause of under 6.5 s in which no probe failed | Or every short pause delays pages by a horizon |

## Tests

| Test | Before | Now |
|---|---|---|
| The stories with the sign `byChecks`, and the two tests of `cutTheBalancerOffANode` in `test/cluster` | No `--external-url` | They have it. Nothing else has changed |
| `TestSimulation` | Some seed must reach `roll_call` | It must reach `source_silent` |
| `TestATenantThatDiesLongAfterMostTenantsLeftPages` | A page within 2 minutes | It stays at version 8. `TestATenantThatHasDiedIsNoticedAndPagesAfterItsPatience` demands the notice within 150 s, and the pages within 30 s of the patience |
| The fleets `*-tenants-die` | All pages within 20 s | The dead tenants' own pages count as blocked until a horizon after they are back, and must come within 170 s. All others keep 20 s |
| `TestATenantCannotFeignThatAQuietNodeIsDeserted` (H27) | Marked | It passes. The honest tenant first has four minutes at its slow pace |
| `TestAShortLivedPodThatMetOnlyOneNodeDelaysNoAlert` (F35) | Marked | It passes. The pod's requests carry the load balancer's address, as the story says |
| The marked tests of F17, F22, H20, H28, P14 and P16 | Marked | They pass unchanged |
| The marked tests of H19, H27, H29 and H30 in `heartbeat/ingress` | Marked | Deleted, since version 9 does not run that package |
| The seven marked tests of F14, F38, F39, F43 and F45 in `watermark` | Marked, on logs of version 8 | Deleted, since those rules are frozen. `TestASenderThatMeetsAFailureAtEveryTryGetsThreeHorizons`, `TestFailuresWithoutEndDelayAPageByThreeHorizons` and `TestRandomHistoriesOfSources` take their place |
| The marked tests of F8 and F15 | Marked | They assert the limit |
| `TestFaults` in `heartbeat`: the rolling restart, and the two rows of pauses | The tenant's watermark is at most 140, 125 and 240 s behind | They keep those limits at version 8. At version 9, which has no probes here, the limit is two horizons more |
| `TestFaults`: agents reach nothing | It must page falsely | That stays at version 8. At version 9 it must not |
| `tidemark-lab verify` | Only `TidemarkAlertsDelayed` announces a long wait. It releases the tenant with surges from a `roll_call` | So does `TidemarkSourceSilent`, which is a false page if nothing has failed. It releases that tenant from the two reasons that replace `roll_call` |
| `late_long_outage` and `late_always` in `test/promises` | `TidemarkAlertsDelayed`; all hosts die, and page | `TidemarkSourceSilent`; their patience is first set to 120 s. Neither has been run since |

Second reading: pending.
