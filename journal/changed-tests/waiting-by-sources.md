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

Second reading: agreed, with these findings.

- **The five histories** are outside the promise, and [the guarantees](../../docs/guarantees.md) now name each. The second is the very history of [P14](../bugs/p14-sender-keeps-to-a-cut-off-node.md), so that and F17 are settled, and not fixed.
- **The list lacked four.** Hosts that were given different nodes under one `X-Tidemark-Source` page when one node is lost, and so does a single host behind an unnamed load balancer that stops. Both follow from the new rule, and are now stated. The other two are not outside the promise: [F420](../bugs/f420-finalizing-while-the-balancer-is-down.md) is fixed, and [F423](../bugs/f423-an-outage-as-the-upgrade-is-finalized.md) is open.
- **The stories that gained `--external-url`** were played without it. Seven tests then have an early watermark, and in each the load balancer loses only some nodes. Every story in which it stops altogether passes. So the change hides no more than the third history.
- **The two stories that stay at version 8** demand what the new rule gives up. So do the tests of long runs of failures in `watermark/v8_*_test.go`, which are the second history.
- **The stories of H27 and F35** still fail with `-v8`, so their changes have not taken the bugs out of them.
- **`TestFaults` is looser** by two horizons in three rows. That is the new rule's bound, and `TestMaintenanceInWhichNoRequestFailsDelaysNoPage` is far stricter where there are probes.
- **`tidemark-lab verify`** takes any fault as an excuse for `TidemarkSourceSilent`. Only the simulation forbids it after one lost node or a slow partition.
- **The fleet `crash-loop`** keeps its target and fails. That is a miss, and no change of a test.
