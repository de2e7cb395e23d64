# Bugs

Each page says how a bug showed, its cause, the fix and its cost, and how the fix was attacked. [The overview](../the-bug-fixes.md) has the common causes.

<!-- `make docs` writes the rest from the journal's pages. -->

## Joining, replacing and recovering

- [D562: `tidemark init` founded a second cluster while the first ran](d562-init-beside-a-running-cluster.md)
- [E190: a tenant that is deleted at the standby, to be copied again, loses all its tokens there](e190-a-copy-made-again-refuses-all-tokens.md)
- [E191: an old cluster that returns after `recover` ends the gap's mark, though it has lost the gap's samples](e191-a-recovered-old-cluster-ends-the-gap.md)
- [E192: what the cut-off old cluster recorded is copied into the new one, which pages for a healthy host](e192-the-old-clusters-records-page-in-the-new.md)
- [E193: after some 70 deletions during one cut, the standby never catches up](e193-a-standby-never-catches-up-after-many-deletions.md)
- [E194: if a tenant is deleted and its name gets a new token during a cut, the standby revokes that token for good](e194-a-new-token-of-a-deleted-name-is-revoked.md)
- [E195: deleting a standby's copy resolves the live cluster's firing alerts](e195-deleting-a-copy-resolves-the-live-alerts.md)
- [E196: a node of the standby that was paused brings deleted samples back, for good](e196-a-paused-standby-node-brings-deleted-samples-back.md)
- [E197: a node of the standby that was paused applies an old document, which revokes newer tokens for good](e197-a-paused-standby-node-undoes-later-edits.md)
- [E198: after a promotion, alerts ignore `for`, and short spikes page](e198-a-promotion-ignores-for.md)
- [E199: a takeover resolves alerts that are still firing, and pages them again](e199-a-takeover-resolves-open-alerts-and-pages-again.md)
- [E200: a standby that is cut off expires samples by a retention that has been raised, and never copies them again](e200-a-standby-expires-by-the-old-retention.md)
- [E201: a standby that has been recovered cannot end its recovery, and stops copying at the next deletion](e201-a-recovered-standby-cannot-end-its-recovery.md)
- [E202: a copy takes the standby's own `confirm_seconds`, and pages for late samples after a takeover](e202-a-copy-takes-the-standbys-confirm-seconds.md)
- [E203: a standby passes its `--memory` while it copies history](e203-the-first-copy-passes-the-standbys-memory.md)
- [E204: a tenant that is deleted after a takeover runs again in the old cluster, pages, and is back for good](e204-a-tenant-deleted-after-a-takeover-comes-back.md)
- [E205: a true breach of an error ratio during a takeover never pages, though no sample is missing](e205-an-error-ratio-in-a-takeover-never-pages.md)
- [E206: after the first cluster is recovered with an old retention, the standby drops the only copy of the history](e206-a-standby-drops-the-only-copy-after-a-recovery.md)
- [E207: a paused node of the old cluster acknowledges writes after the gap has ended, and they are lost](e207-a-paused-old-node-acknowledges-after-the-gap.md)
- [E208: a tenant that the first cluster has forgotten is wiped at the standby by its sender's next write](e208-a-forgotten-tenant-is-wiped-at-the-standby.md)
- [E253: a standby without room for a burst takes the first cluster's node far past `--memory`](e253-a-full-standby-overfills-the-first-cluster.md)
- [E254: a standby's first copy takes the first cluster's node far past `--memory`](e254-a-standbys-first-copy-overfills-the-first-cluster.md)
- [E255: at a standby, one tenant's burst stops the copying of other tenants](e255-a-burst-stops-other-tenants-copies.md)
- [E505: senders that stay with the old cluster leave unmarked gaps](e505-senders-that-stay-with-the-old-cluster-leave.md)
- [E506: a takeover drops edits that were not yet copied **(open)**](e506-a-takeover-drops-edits-that-were-not-yet.md)
- [E522: a standby keeps the first cluster's administrator's token](e522-a-standby-keeps-the-first-clusters-administrators-token.md)
- [E524: a node that misses a promotion acknowledges samples that are lost](e524-a-node-that-misses-a-promotion-acknowledges-samples.md)
- [E650: an alert that the old cluster resolves stays resolved, though it fires in the new one](e650-an-alert-that-the-old-cluster-resolves-stays-resolved.md)
- [E651: a backfill that begins during an inherited deletion can lose points to it](e651-a-backfill-that-begins-during-an-inherited-deletion.md)
- [G240: an inherited deletion takes what the promoted cluster has acknowledged since](g240-an-inherited-deletion-takes-later-writes.md)
- [G241: a fill leaves out the old cluster's records from before the promotion](g241-a-fill-leaves-out-right-records.md)
- [G242: a takeover gives a tenant a retention that neither cluster had for it](g242-a-takeover-shortens-the-retention.md)
- [G243: a takeover drops edits silently once there are over 400](g243-many-edits-are-not-inherited.md)
- [G248: a backup of a standby, or of an open gap, ends its mark too early](g248-a-backup-of-a-standby-ends-its-mark-early.md)
- [G249: a takeover suspends tokens that were adopted in the old cluster](g249-a-takeover-suspends-adopted-tokens.md)
- [G250: an alert on records of a takeover pages once the gap is filled](g250-records-of-a-filled-gap-page.md)
- [G251: after a power cut, a majority waits for the bucket **(open)**](g251-a-reboot-without-the-bucket-waits-for-it.md)
- [G252: a takeover leaves out revoked people, and tokens of names without a tenant](g252-some-revocations-are-not-inherited.md)
- [G253: revoking the link's maker in the new cluster stops the fill **(open)**](g253-revoking-the-links-maker-stops-the-fill.md)
- [K8: a new cluster was swallowed by one that had once had one of its addresses](k8-a-new-cluster-is-swallowed.md)
- [L1: a zone that returned with empty disks founded a second cluster](l1-a-second-cluster-is-founded.md)
- [L2: a node that was still being filled said that it was ready after 10 s](l2-ready-before-it-counts.md)
- [L3: a damaged or old disk that was over half full never refilled](l3-a-half-full-disk-never-refills.md)
- [L4: `recover` split a partition in two if one survivor had been down for long](l4-recover-splits-a-partition.md)
- [L7: starting a copy of a cluster made the original lose acknowledged writes](l7-a-copy-of-a-cluster-takes-writes.md)
- [L8: one start without the volumes made intact disks be thrown away](l8-intact-disks-are-discarded.md)
- [L9: `recover` kept the survivor with the lowest ID, and deleted the better replica](l9-recover-keeps-the-worse-replica.md)
- [L10: after the catalog was recovered from behind its partitions, a rule group never ran and deletions missed](l10-a-recovered-catalog-is-behind.md)
- [L11: `recover` brought back deleted series, and gave a deleted tenant's data to a later one **(open)**](l11-recover-brings-back-deletions.md)
- [L12: a node that began alone served an empty or old disk as complete](l12-a-node-that-began-alone.md)
- [L13: a node that ran alone by mistake threw away a dashboard that it had acknowledged](l13-a-dashboard-saved-alone-is-discarded.md)
- [L14: one unreadable sector in the log or a manifest stopped a node at every start](l14-an-unreadable-sector-stops-a-node.md)
- [L15: `recover` said "Done", but could not revive a catalog whose replicas were all lost](l15-a-catalog-without-replicas.md)
- [L16: the runbook's last resort for a halted partition was refused](l16-a-halted-partition-cannot-be-reset.md)
- [L17: a newcomer with a running member's `--advertise` made that member discard its disk](l17-a-newcomer-replaces-a-running-member.md)
- [L18: with the smallest limits, a replica in the log's simulation might never catch up](l18-the-smallest-messages-never-catch-up.md)
- [L19: a volume that was saved just as another node left could be rolled back unnoticed **(open)**](l19-volume-saved-as-a-node-left.md)
- [L20: founders that all returned empty while the rest were down served as a new cluster for a time](l20-founders-return-empty.md)
- [L21: `recover` brought back the exemplars of deleted series](l21-recover-brings-back-exemplars.md)
- [L22: a copy that its peers refused ran on, and lost writes or answered short](l22-a-refused-copy-runs-on.md)
- [L23: `recover` passed over a survivor without storage, and its newer catalog](l23-a-survivor-without-storage-is-passed-over.md)
- [L24: a survivor that was not given its own report did not notice that it was out of date](l24-an-outdated-report-goes-unchecked.md)
- [L25: after a recovery with two survivors, partitions stayed on one voter](l25-a-voter-waits-for-a-lost-node.md)
- [L26: an old copy went on as soon as an empty node stood in for the one that it awaited](l26-an-empty-node-ends-a-copys-wait.md)
- [L27: a read error that passed made two nodes put their intact disks aside](l27-a-passing-read-error-discards-a-majority.md)
- [L28: a catalog that was recovered by an outdated report outranked a survivor's newer one](l28-a-recovered-catalog-outranks-a-newer-one.md)
- [L29: a peer that missed a move stopped the node that has moved](l29-a-peer-that-missed-a-move-stops-the-node.md)
- [L30: with more than three replicas, a node could be `syncing` for ever](l30-a-node-is-syncing-for-ever.md)
- [L31: the last node of a second cluster never stopped](l31-the-last-founder-never-stops.md)
- [L32: a node that could not read its disk exited if it started before its peers](l32-an-unreadable-disk-stops-a-node-that-starts-first.md)
- [L33: a second round of `recover` forgot what the first had been made from](l33-a-second-recovery-forgets-the-first.md)
- [L34: a read that outlasted its snapshot's transfer marked a sound replica as damaged](l34-an-ended-transfer-finds-damage.md)
- [L35: a node that was started by its command in `cluster.json` missed its peers file](l35-a-nodes-command-misses-its-state.md)
- [L36: a new cluster merged with whatever its former peers had become](l36-new-clusters-merge-with-former-peers.md)
- [L37: a fresh start waited for ever for peers whose folders were gone](l37-a-fresh-start-waits-for-ever.md)
- [L38: snapshots that shared a node's limit all came too late, again and again](l38-snapshots-that-share-the-limit-all-come-late.md)
- [L39: a node whose volume had once been late was never made a voter again](l39-a-late-volume-counts-as-gone.md)
- [L40: a snapshot whose source hung kept a node from catching up](l40-a-hung-snapshot-holds-others.md)
- [L41: a disk never refilled if one replica did not fit beside what was put aside](l41-one-replica-does-not-fit.md)
- [L42: an emptied node knew only one of the clusters that had had its peers' addresses](l42-two-former-clusters.md)
- [L43: a node took its own empty folder for a peer's](l43-own-folder-taken-for-a-peers.md)
- [L44: a lone founder went ahead without the members that joined in its absence](l44-a-founder-misses-later-members.md)
- [L45: containers that share a host name and a folder for state take each other for emptied](l45-containers-take-each-other-for-emptied.md)
- [L46: a disk that was full to its headroom never refilled after its data was put aside](l46-a-full-disk-makes-no-room.md)
- [L47: a replica did not catch up while one read of its snapshot hung on the leader](l47-a-read-that-hangs-on-a-leader.md)
- [L48: a node that still waited for one peer went on counting another as gone after its return](l48-a-returned-peer-still-counts-as-gone.md)
- [L49: a replacement was listed as a replica before it could stand in for the leader](l49-a-replacement-is-listed-too-early.md)
- [L50: a partition whose replicas did not answer in time was listed with replicas that it did not have yet](l50-a-slow-poll-lists-the-goal.md)
- [L51: a partition that grew from one replica was listed with three while it still needed the first](l51-newcomers-are-listed-during-a-joint-change.md)
- [L52: one stuck voter of five kept a replacement from ever being listed](l52-a-stuck-voter-hides-a-replacement.md)
- [L53: emptied founders went ahead though their bucket or a seed named a member that they had forgotten](l53-founders-ignore-what-others-remember.md)
- [L54: a replica was not filled while the writing of its snapshot hung on the leader](l54-a-snapshot-that-is-never-written.md)
- [L55: after `recover`, answers called themselves complete without the lost points](l55-a-recovery-leaves-short-answers.md)
- [L56: rules page for points that a recovery has lost](l56-rules-page-for-lost-points.md)
- [L59: a node that began alone discarded its own writes if its clock was set back](l59-a-clock-set-back-discards-writes.md)
- [L60: with one replica, a machine that is rolled back whole serves while the others are down](l60-an-only-replica-on-a-machine-rolled-back.md)
- [L61: later deletions pushed one out of the catalog, and a recovery brought its series back](l61-later-deletions-push-one-out.md)
- [L62: a recovery brought back deleted data, though the cluster had a bucket that could have remembered](l62-the-bucket-forgets-deletions.md)
- [L63: with one replica, a copied folder or a volume that was rolled back was served as complete](l63-an-only-replica-ignores-the-signs.md)
- [L64: with one replica, nobody could find a node's disk old unless it held the catalog](l64-nobody-knows-an-only-replica.md)
- [L65: after two hung reads a leader let no replica of that group be filled, though its followers could have done it](l65-two-hung-reads-stop-all-offers.md)
- [L66: a backup asked no holder of a moving partition whose nodes had missed one status poll](l66-a-backup-finds-no-replica.md)
- [L70: a recovery repeated the deletions of a copy of the cluster](l70-a-recovery-repeats-a-copys-deletions.md)
- [L71: a bucket that hung stopped deletions](l71-a-bucket-that-hangs-stops-deletions.md)
- [L75: a backup dropped the mark of a recovery](l75-a-backup-drops-the-mark.md)
- [L80: a recovery still repeated the deletions of a copy that had the original's addresses](l80-a-copy-at-the-same-addresses.md)
- [L81: the sole survivor of a recovery confirmed no retention](l81-a-sole-survivor-confirms-no-retention.md)
- [L84: a handover that came too late was repeated at once](l84-a-late-handover-is-repeated.md)
- [L85: an old acceptance hid a restored loss](l85-an-old-acceptance-hides-a-restored-loss.md)
- [L94: a former cluster's volume kept every later one from starting afresh](l94-a-former-clusters-volume.md)
- [L95: a node that was alone did not stop while its folder for state hung](l95-a-lone-node-did-not-stop.md)
- [L96: a first node that had grown at another peer address no longer rejoined from a copy of its running disk](l96-the-mark-stayed-at-the-old-address.md)
- [L97: a first node does not rejoin by itself from a copy of its running disk from before there were marks](l97-an-earlier-builds-copy-had-no-mark.md)
- [L100: a mark that a growth had left behind vouched for a restored process](l100-a-mark-that-was-left-behind.md)
- [L101: a first node that had moved after it grew no longer rejoined from a copy of its running disk](l101-a-move-after-the-growth.md)
- [L102: a mark that a crash had left in two files vouched for a restored process](l102-a-mark-in-two-files.md)
- [L374: a long range over the points that a recovery had lost still paged](l374-a-long-range-over-lost-points.md)
- [L380: a disk from before its cluster grew was served, and grew a second time](l380-an-old-disk-grows-a-second-time.md)
- [L1020: a follower that was never quiet was never told to fetch a snapshot](l1020-a-follower-that-was-never-quiet.md)
- [L1021: a node whose log was full of uncommitted entries never caught up](l1021-a-log-full-of-uncommitted-entries.md)
- [P3: after an old disk, replicas differed for good](p3-old-disk-forks-the-log.md)
- [P5: one lost disk while a single node grew left partitions down](p5-growth-through-two-voters.md)
- [P18: two drains at once left too few nodes, and a dashboard that was saved got 412](p18-two-drains-and-a-false-conflict.md)
- [P19: a storage node that was cut off from all others said that it was ready](p19-a-storage-node-that-is-cut-off-is-ready.md)
- [S6: with a bucket, a recovery from a replica that missed a merge left its older points unreadable](s6-a-recovery-from-before-a-merge.md)
- [T233: after `recover`, recording rules wrote wrong values over the lost time, and a restore could not put the true ones back](t233-records-of-lost-time.md)
- [T234: `recover` from a survivor that had missed a resharding hid sealed points, and counted series twice](t234-recovery-after-a-missed-resharding.md)
- [T840: a restore deleted a team's corrected records, and put the wrong ones back](t840-a-restore-undid-corrected-records.md)
- [T841: a restore deleted recorded points, and did not record them again](t841-a-restore-left-records-deleted.md)
- [T842: a restore recorded the past by a rule's later text](t842-a-restore-recorded-by-a-later-rule.md)
- [T940: after a repeated `recover`, a restore passed over lost tenants and rule groups](t940-a-repeated-recovery.md)
- [T941: a catalog that went on from an intake took no layouts from the bucket](t941-a-catalog-on-an-intake.md)
- [T942: a survivor that went down before a partition's first block did not go on from the bucket](t942-a-survivor-without-a-block.md)
- [T943: after `recover --reset`, recording rules write their whole past again](t943-a-reset-records-the-past-again.md)
- [T1160: a restore deleted right records whose raw series a team had deleted](t1160-a-restore-deleted-records-of-deleted-input.md)
- [T1161: a restore recorded anew a deleted series that no backup had](t1161-a-restore-recorded-a-deleted-series.md)
- [T1165: a restore recorded the lost time by a rule's former text](t1165-a-restore-recorded-by-a-former-rule.md)
- [T1340: after a recovery, a restore gave a later tenant the deleted one's data](t1340-a-later-tenant-got-the-deleted-ones-data.md)
- [T1341: a restore replaced right records by ones that counted deleted points](t1341-a-restore-recorded-from-deleted-points.md)
- [T1342: a tenant that was deleted after a recovery came back](t1342-a-tenant-deleted-after-a-recovery-came-back.md)
- [T1343: a recovery hid an earlier restore, so the next undid later edits](t1343-a-recovery-hid-an-earlier-restore.md)
- [T1347: nodes without the intake role stayed unready after a recovery](t1347-roles-stayed-unready-after-a-recovery.md)
- [T1348: with a bucket, a restore after a recovery may leave records wrong](t1348-a-bucket-defeats-the-mending.md)
- [T1430: a deletion that failed in an outage made reset groups skip that outage](t1430-a-failed-deletion-skipped-an-outage.md)
- [T1432: a restore recorded from points that were deleted before the upgrade](t1432-a-deletion-before-finalizing-was-not-counted.md)
- [T1433: a tenant that 1a1dfa2e had brought back counted as deleted](t1433-a-tenant-that-was-brought-back-counted-as-deleted.md)
- [T1434: a later tenant got the data of a deleted one that had come from another cluster](t1434-a-tenant-moved-by-name-leaked-to-its-successor.md)
- [T1435: after a second recovery, a restore gave a later tenant the deleted one's data](t1435-a-second-recovery-brought-back-a-deleted-tenant.md)
- [U100: a tenant that a recovery had forgotten answered empty and complete](u100-a-forgotten-tenant-answered-as-complete.md)
- [U102: a loss_accepted_until in the future hid every later loss](u102-a-future-loss-could-be-accepted.md)
- [U110: a move to another bucket opened a recovery](u110-a-move-to-another-bucket-opened-a-recovery.md)
- [U111: a rehearsal opened a recovery on the original](u111-a-rehearsal-opened-a-recovery-on-the-original.md)
- [U112: a value that differed kept a recovery open](u112-a-differing-value-kept-a-recovery-open.md)
- [U113: a recovery stayed open unseen](u113-a-recovery-stayed-open-unseen.md)
- [U114: a group that was saved again doubled the lost time](u114-a-group-saved-again-doubled-the-lost-time.md)
- [U115: two lost edits of a group doubled some records](u115-two-lost-edits-double-some-records.md)
- [U1500: after a recovery, rules record the deleted points that a backup has brought back](u1500-rules-record-points-that-a-restore-brought-back.md)
- [V1: a partition that was listed with three replicas stopped when one failed](v1-replacement-needed-every-voter.md)
- [W1201: a standby missed deletions after the first cluster had gone back](w1201-a-standby-misses-deletions-after-the-first-cluster-has-gone-back.md)
- [W2050: following a cluster that had yielded shut out new tenants](w2050-following-a-cluster-that-had-yielded.md)
- [W2400: the old cluster never yielded once its address had moved](w2400-the-old-cluster-never-yielded.md)

## Old copies of the catalog, and late calls

- [A50: a cut-off node takes a revoked token without end](a50-a-cut-off-node-takes-a-revoked-token.md)
- [L5: a late copy of a call brought deleted points back, or undid a dashboard](l5-late-copies.md)
- [L6: a deleted tenant's token reached the next tenant of the name](l6-later-tenant.md)
- [P10: a silence or an alert was acknowledged for a deleted pager, and dropped](p10-deleted-pager.md)
- [P11: a request under way revived its tenant, or landed in the next](p11-request-outlives-tenant.md)
- [P12: a deletion that its client had given up was carried out on the name's next tenant](p12-abandoned-request.md)
- [P17: a new, empty tenant was refused for the series of the deleted one](p17-account-of-deleted-tenant.md)
- [P20: a save that got 503 replaced a later one that got 200](p20-save-after-503.md)
- [P21: a tenant's settings were shown from two versions of the catalog](p21-settings-from-two-versions.md)
- [S2: history was dropped, or left out, by a retention that had been raised](s2-old-retention.md)
- [T375: one paused node delays changes of the catalog at the others](t375-a-paused-replica-delays-revocations.md)
- [T770: nodes that are cut off with a partition's majority take a deleted tenant's tokens](t770-a-deleted-tenants-tokens-behind-a-cut.md)
- [T1071: the shipped alerts miss an outage of one cluster among several](t1071-an-outage-hides-from-the-shipped-alerts.md)
- [T1203: `TidemarkUnreachable` pages for a cluster whose scrape has moved](t1203-a-moved-scrape-pages-unreachable.md)
- [U8: the lists of tokens, tenants and usage were short, and said nothing](u8-short-lists.md)
- [W15: a new rule group never started if another tenant's deletion overtook it](w15-overtaken-group.md)
- [Z1: settings were read from an old copy, and writing them back lowered the retention](z1-old-settings.md)
- [Z2: a revoked token changed the catalog through a node that was cut off](z2-revoked-token.md)
- [Z3: a late copy of a release ended a later hold](z3-late-release.md)
- [Z4: a late copy of a posted alert paged after its resolution](z4-late-posted-alert.md)
- [Z5: a page went to a receiver that had been replaced, and the new one never got it](z5-replaced-receiver.md)
- [Z6: rules went by an old lateness, and paged for a sender that was within it](z6-old-lateness.md)
- [Z7: a pair counted three times after its label was set](z7-old-replica-label.md)
- [Z8: a deleted exemplar came back](z8-late-exemplar.md)
- [Z9: a node with old limits answered 400 to points that the settings allow](z9-final-refusals.md)
- [Z10: a late copy of a deletion took later writes](z10-repeated-deletion.md)
- [Z11: an intake with an old limit evicted exemplars that had been acknowledged](z11-old-exemplar-limit.md)
- [Z12: a rule that was deleted or edited went on paging at a node that was split from the catalog](z12-old-rule.md)
- [Z13: a deleted tenant's token saw some figures of the next tenant, at a node that was cut off from the catalog](z13-figures-of-later-tenant.md)
- [Z14: a replica that had missed a longer lateness paged falsely when it came to lead without the catalog](z14-elected-with-old-settings.md)
- [Z15: a stream of changes shut out a caller on a slow link](z15-far-caller-shut-out.md)
- [Z16: over slow links, a node could never confirm its copy of the catalog](z16-never-confirmed.md)
- [Z17: a change of lateness got 503 although nobody could have missed it](z17-settings-refused-without-need.md)
- [Z18: a tenant was refused after a recovery that forgot the deletion of an earlier one of its name](z18-forgotten-deletion.md)
- [Z19: a write that its client had given up brought deleted points back](z19-abandoned-write.md)
- [Z20: a rule that was deleted and posted again went on paging by its old definition](z20-rule-deleted-and-posted-again.md)
- [Z21: a full tenant's rule that was deleted and posted again paged by its old definition](z21-a-full-tenant-posts-a-rule-again.md)
- [Z22: a later tenant lost its history after a recovery that forgot the earlier one's deletion](z22-later-tenant-loses-its-history.md)
- [Z23: a recovery that forgot a raised retention destroyed the tenant's history](z23-recovery-forgets-a-retention.md)
- [Z24: a recovery left a deleted tenant's points in the partitions of a forgotten widening](z24-forgotten-widening.md)
- [Z25: a restore after a recovery let a forgotten retention destroy history](z25-a-restore-confirms-retentions.md)
- [Z26: a voter with an old disk could tell a query an old retention](z26-an-old-disk-tells-a-retention.md)
- [Z27: a leader with an old limit evicted exemplars that had been acknowledged](z27-a-leader-with-an-old-exemplar-limit.md)
- [Z32: a large write that a proxy kept open at a paused node brought a deleted point back](z32-a-large-write-at-a-paused-node.md)
- [Z33: long or many deletions shut out a tenant's slow writes of other series](z33-long-deletions-shut-out-other-series.md)
- [Z34: a stream of deletions shut out a slow write of the same series **(open)**](z34-a-stream-of-deletions-shuts-out-a-slow-write.md)
- [Z35: one large entry of exemplars stopped other tenants' writes on a thin link](z35-one-entry-of-exemplars-blocked-a-link.md)
- [Z36: reading a large write's headers made it look new](z36-reading-the-headers-lost-a-writes-date.md)
- [Z37: a stream of deletions shut out a far sender that retries seldom](z37-deletions-shut-out-a-sender-that-retries-seldom.md)

## Late data

- [A17: a benchmark on a starved host sent 205 false pages](a17-false-pages-on-a-starved-host.md)
- [A19: a sender that never gets the answer to a stored request backs off, and pages **(open)**](a19-a-sender-that-never-gets-the-answer.md)
- [A20: sites behind one load balancer are one source, so one site's cut pages **(open)**](a20-sites-behind-one-load-balancer-are-one.md)
- [A21: a sender that gives up within a node's short pause is not awaited](a21-a-sender-that-gives-up-in-a-short-pause.md)
- [A22: a load balancer that `--external-url` does not name loses nodes, and pages **(open)**](a22-a-load-balancer-that-externalurl-does-not.md)
- [A23: a proxy that refuses connections makes a split-off node seem ended, and its hosts page **(open)**](a23-a-proxy-that-refuses-connections-makes-a.md)
- [A24: a Datadog Agent pages in a tenant that has set its own lateness **(open)**](a24-a-datadog-agent-pages-in-a-tenant.md)
- [A25: a sender that pipelines writes is not awaited for the second **(open)**](a25-a-sender-that-pipelines-writes-is-not.md)
- [A26: a source with uneven pauses is missed too late **(open)**](a26-a-source-with-uneven-pauses-is-missed.md)
- [A27: a source counts as getting through for two minutes after a deploy **(open)**](a27-a-source-counts-as-getting-through-for.md)
- [A28: a pod that moves to a silent source pages in aggregates **(open)**](a28-a-pod-that-moves-to-a-silent.md)
- [A29: a sender that repeats a request that got 400 pages **(open)**](a29-a-sender-that-repeats-a-request-that.md)
- [A30: a source that is silent for over two hours pages **(open)**](a30-a-source-that-is-silent-for-over.md)
- [A32: an OTLP sender without a `User-Agent` pages for the gap of an outage](a32-an-otlp-sender-without-a-useragent-pages.md)
- [A47: series that fell silent with a dark zone are awaited with no timer **(open)**](a47-series-that-fell-silent-with-a-dark.md)
- [A58: hosts that are a whole source and stop hold their tenant for two hours **(open)**](a58-hosts-that-are-a-whole-source-and.md)
- [A59: one stuck sender holds its tenant's `absent` and wide aggregates without end **(open)**](a59-one-stuck-sender-holds-its-tenants-absent.md)
- [A60: further cases of late pages **(open)**](a60-further-cases-of-late-pages.md)
- [A61: a release just as a majority returns does not end the wait](a61-a-release-just-as-a-majority-returns.md)
- [A66: false and missed pages on crowded cores have no known cause](a66-false-and-missed-pages-on-crowded-cores.md)
- [A68: a page took 298 s after a node was killed for 40 s](a68-a-page-took-298-s-after-a.md)
- [A71: fresh seeds keep finding faults in two simulations](a71-fresh-seeds-keep-finding-faults-in-two.md)
- [C2: losses piled up until working out watermarks stopped all writes](c2-losses-piled-up.md)
- [E220: a short gap makes an error ratio, a quantile or an average page, without confirmation](e220-a-short-gap-tips-a-ratio-or-quantile.md)
- [E221: a late host's last value pages, if the alert also reads one series that is on time](e221-an-outdated-last-value-pages.md)
- [E223: any edit of a group lets what it recorded during a gap page](e223-an-edit-lets-short-records-page.md)
- [E224: a host that is retired, and stopped within ten minutes, pages all the same](e224-a-retired-host-pages.md)
- [E225: after a resharding, a healthy site's pages wait for as long as another site is silent](e225-after-a-resharding-healthy-hosts-wait-for-a-silent-site.md)
- [E226: the gap of a new pod, or of any series just after a resharding, is not confirmed](e226-the-gap-of-a-new-or-moved-series-is-not-confirmed.md)
- [E227: `tidemark hosts` calls a host dead while its gap is not yet confirmed](e227-hosts-calls-a-late-host-dead.md)
- [E228: with `retention_days=1`, each retired host pages a day later](e228-a-retired-host-pages-a-day-later.md)
- [E229: the gap of a series that is scraped every few minutes is not confirmed](e229-the-gap-of-a-slow-series-is-not-confirmed.md)
- [E230: `HostDown` does not page for a dead host while any other site is silent](e230-hostdown-waits-for-another-sites-silence.md)
- [E231: an alert on recorded series never fires once their raw inputs have expired](e231-an-alert-on-records-is-lost-once-their-inputs-expire.md)
- [E232: a recording rule that is moved, and moved back within an interval, has its series marked stale](e232-a-move-that-is-undone-marks-records-stale.md)
- [E250: one alert on a recorded metric takes its node far past `--memory`, and never pages](e250-one-alert-on-records-takes-gigabytes.md)
- [E251: an alert on a large recorded metric pages for samples that were only late](e251-a-large-recorded-metric-pages-for-late-data.md)
- [E252: a late sender pages at once if it has many series](e252-a-late-sender-of-many-series-pages.md)
- [E317: for five minutes after a resharding, a node's failure delays the pages of punctual hosts](e317-a-node-failure-after-a-resharding-delays-all-pages.md)
- [E436: if a node and the bucket fail together, a long rule delays the pages of its whole group](e436-a-rule-that-needs-the-bucket-delays-its-groups-pages.md)
- [E500: a host that is a minute late makes an error ratio, an average and a quantile page](e500-a-late-host-tips-ratios-and-averages.md)
- [E501: a breach in samples that come a minute late never pages](e501-a-breach-in-late-samples-never-pages.md)
- [E502: what is recorded while a host is late stays wrong for good, and is called complete](e502-short-records-stay-and-are-complete.md)
- [E509: a failed evaluation of an alert is never made up](e509-a-failed-evaluation-of-an-alert-is-never.md)
- [E510: a backlog that was interrupted let the watermark pass what had not come **(open)**](e510-a-backlogs-hold-ends-after-ten-quiet-seconds.md)
- [E511: a host that is late for longer than the confirmation pages **(open)**](e511-a-host-that-is-late-for-longer-than.md)
- [E512: two hosts that die while their node is away pass for a site **(open)**](e512-two-hosts-that-die-while-their-node-is.md)
- [E517: a host that dies just before a general cut is awaited for two hours **(open)**](e517-a-host-that-dies-just-before-a-general.md)
- [E518: a short record can still page **(open)**](e518-a-short-record-can-still-page.md)
- [E519: hosts that share an instance pass for one **(open)**](e519-hosts-that-share-an-instance-pass-for-one.md)
- [E535: a killed zone withholds the pages of dead hosts](e535-a-killed-zone-withholds-the-pages-of-dead.md)
- [E540: an alert stays pending across a gap, and fires though the late samples broke its `for`](e540-a-pending-alert-outlasts-a-late-dip.md)
- [E541: a host that dies as its node pauses is not paged **(open)**](e541-a-host-that-dies-as-its-node-pauses.md)
- [F1: after a restart of the cluster, an outage of the load balancer went unnoticed](f1-balancer-after-a-restart.md)
- [F2: every wait ended after ten minutes, though its cause went on](f2-waits-ended-on-a-timer.md)
- [F3: `--external-url` switched off the sign that most tenants have stopped](f3-probes-hid-a-cut-uplink.md)
- [F4: a node that the load balancer could not reach held nothing](f4-balancer-lost-one-node.md)
- [F5: `TidemarkAlertsDelayed` was resolved, or never sent, while no rule ran](f5-delay-alert-used-an-old-clock.md)
- [F6: an outage of the load balancer did not keep an earlier wait from running out](f6-outage-did-not-extend-waits.md)
- [F7: a load balancer that kept crashing was taken to be up](f7-balancer-that-keeps-crashing.md)
- [F8: the roll call left out small and slow senders](f8-roll-call-left-out-senders.md)
- [F9: a split by a firewall that rejects was not seen as one](f9-split-by-rejection.md)
- [F10: a split that began after its nodes were lost held nothing](f10-split-after-the-loss.md)
- [F11: the other hosts of a stuck relay paged](f11-hosts-of-a-stuck-relay.md)
- [F12: an outage of over an hour forgot the loss that came just before it](f12-long-outage-forgot-a-loss.md)
- [F13: after a short absence of a node, senders got less than their retry horizon](f13-short-absence-short-wait.md)
- [F14: a sender that meets a new failure at every try was given up **(open)**](f14-failure-at-every-try.md)
- [F15: series were not tied to the failing sender that held them **(open)**](f15-series-not-tied-to-their-sender.md)
- [F16: one direct writer hid an outage of the load balancer after a restart of the cluster](f16-direct-writer-after-a-start.md)
- [F17: a sender that keeps to a lost node only later looks like a dead host **(open)**](f17-sender-keeps-to-a-lost-node-later.md)
- [F18: a host that died as a node was killed or stopped never paged](f18-a-host-that-died-with-a-node-never-paged.md)
- [F19: a node that had only called the leader was taken for ended behind a firewall](f19-no-lifeline-to-an-intake.md)
- [F20: a lifeline that could not be renewed forgot the firewall](f20-a-refused-lifeline-forgot-the-firewall.md)
- [F21: a firewall that rejects by ICMP looked like a process that had ended](f21-a-firewall-that-rejects-by-icmp.md)
- [F22: a direct writer hid that the load balancer had lost a node](f22-a-direct-writer-hides-a-lost-intake.md)
- [F23: seventeen direct writers outvoted any number of tenants that had lost a node](f23-many-direct-writers-outvoted-the-sample.md)
- [F24: tenants that seldom met a node were missed there too late](f24-slow-tenants-were-missed-too-late.md)
- [F25: strangers kept a load balancer from being followed](f25-strangers-kept-a-load-balancer-from-being-followed.md)
- [F26: a lost route with few writes was missed too late](f26-a-quiet-route-was-missed-too-late.md)
- [F33: a node that stayed gone kept an earlier loss waiting for a dead host](f33-a-gone-node-kept-an-earlier-loss-waiting.md)
- [F34: an outage just after a node was gone used up the last horizon of senders that roam](f34-an-outage-in-the-last-horizon.md)
- [F35: a short-lived pod that met only one node is awaited as if it knew no other](f35-a-short-lived-pod-seems-to-know-one-node.md)
- [F36: short outages in a row held every tenant for good](f36-short-outages-held-every-tenant-for-good.md)
- [F37: handing on old losses gave up a sender that a long failure kept waiting](f37-handing-on-losses-gave-up-a-sender.md)
- [F38: restarts among feigned outages kept a dead host from paging](f38-restarts-among-feigned-outages.md)
- [F39: a new sign of an outage moves the watermark back if the retry horizon is under 14 s](f39-a-short-horizon-lets-a-watermark-go-back.md)
- [F43: a node that restarted twice in a row ended the wait, though others went on restarting](f43-a-second-restart-ended-a-run.md)
- [F44: one node in a crash loop held a dead host's page again](f44-a-crash-loop-held-a-dead-host-again.md)
- [F45: a crash loop whose ends all go unseen holds a dead host's page](f45-a-crash-loop-whose-ends-go-unseen.md)
- [F400: a site that was cut off soon after finalizing paged falsely](f400-a-site-cut-soon-after-finalizing.md)
- [F420: finalizing while the load balancer was down ended the wait](f420-finalizing-while-the-balancer-is-down.md)
- [F421: an outage brought back the wait for a source that had been renamed](f421-an-outage-brought-back-a-renamed-source.md)
- [F422: a second cut of another kind dropped the retries of the first](f422-a-second-cut-of-another-kind.md)
- [F423: an outage that began as the upgrade was finalized was not awaited](f423-an-outage-as-the-upgrade-is-finalized.md)
- [F424: a short cut soon after an outage is taken for the senders' backoff](f424-a-short-cut-soon-after-an-outage.md)
- [F520: a node that keeps crashing delays doubtful pages by three horizons **(open)**](f520-a-crash-loop-delays-pages-by-three-horizons.md)
- [F521: in a crash loop, an old hole in a series delays its later pages **(open)**](f521-an-old-hole-delays-a-later-page.md)
- [F522: after one quick restart, the slowest page is three seconds late **(open)**](f522-the-slowest-page-after-a-quick-restart.md)
- [F530: at version 9, a leader that had restarted took a firewall for the end of a node](f530-a-restarted-leader-took-a-firewall-for-an-end.md)
- [F531: a few points that got through a cut passed for a whole series](f531-a-sample-of-points-passed-for-a-whole-series.md)
- [F690: senders that take the nodes in turn were held for minutes in good health](f690-senders-that-rotate-were-held-in-health.md)
- [F691: a flapping uplink held pages for five minutes without any notice](f691-a-flapping-uplink-brought-no-notice.md)
- [F692: new senders that take the nodes in turn are held until their series show it **(open)**](f692-new-senders-that-rotate-are-held-briefly.md)
- [F865: `tidemark node dead` went on waiting for the sources that had died with the zone](f865-sources-of-a-zone-declared-dead.md)
- [F921: a zone that came within reach without its node got less than a retry horizon](f921-a-zone-reached-again-without-its-node.md)
- [F1080: a node's pause of five seconds held some tenants for a whole retry horizon](f1080-a-short-pause-holds-a-tenant-for-a-horizon.md)
- [F1081: a site that returns from a cut delays a healthy zone's sum, and no notice names it **(open)**](f1081-a-returning-site-delays-a-healthy-zones-sum.md)
- [F1110: of several failing Datadog Agents at one address, only the first was awaited **(open)**](f1110-two-failing-agents-at-one-address.md)
- [G105: short outages that keep coming hold a tenant's alerts without end **(open)**](g105-repeated-short-outages-hold-alerts-without-end.md)
- [G148: the gap of a restore pages through averages, quantiles and differences with an offset](g148-a-restores-gap-pages-through-averages-and-offsets.md)
- [G200: half a second of jitter lets a late sample page falsely, and be misrecorded for good **(open)**](g200-jitter-lets-a-late-sample-page-and-be-misrecorded.md)
- [G201: one pod that ends without a stale marker delays the pages of other, punctual services **(open)**](g201-one-ended-pod-delays-punctual-services-pages.md)
- [G205: one named host that ends delays the aggregates and records of other hosts](g205-an-ended-named-host-delays-aggregates.md)
- [G206: an alert runs ahead of the waiting recorder in its own group, and pages falsely](g206-an-alert-runs-ahead-of-its-groups-waiting-recorder.md)
- [G207: a new pod that is cut off after its first sample makes an average page, and records wrong](g207-a-new-pods-only-sample-pages-and-is-recorded.md)
- [G254: an edit during a cut marks records that are whole](g254-an-edit-during-a-cut-marks-whole-records.md)
- [G300: any deletion in a tenant lost a late breach's page, and left short records unmarked](g300-any-deletion-lost-a-late-page.md)
- [G301: an alert that also reads a record lost its late page to an unrelated old sample or edit](g301-an-alert-with-a-record-lost-its-late-page.md)
- [G302: a late breach never pages if its rule is changed, renamed or moved in the next minutes **(open)**](g302-a-late-breach-is-lost-to-an-edit.md)
- [G303: alerts and records that read ALERTS missed a breach that came a minute late](g303-readers-of-alerts-missed-a-late-breach.md)
- [G304: one old sample of another metric marks right records as incomplete **(open)**](g304-one-old-sample-marks-right-records.md)
- [G306: one host's late samples paged another host's ended alert again, if ALERTS did not have it](g306-a-look-paged-an-ended-alert-again.md)
- [G307: a look paged falsely if the alert reads a record that comes later in its group](g307-a-look-read-a-later-rules-record.md)
- [G308: after a deletion of some time, a look paged for past windows that had all their samples](g308-a-look-paged-for-a-deletion.md)
- [G321: after a resharding, an HA pair's target that was 70 s late paged](g321-a-moved-pair-that-is-late-pages.md)
- [G322: a resharding during a hold withholds the pages of punctual series **(open)**](g322-a-resharding-in-a-hold-withholds-punctual-pages.md)
- [G365: a named host that ended just after its backlog withheld other hosts' aggregates](g365-a-host-that-ends-with-its-backlog-holds-all-aggregates.md)
- [G400: a late breach is not reported if a false spell of its alert has covered it **(open)**](g400-a-false-spell-covers-a-late-breach.md)
- [G450: a seldom source that wrote a few seconds later than usual held its tenant for a retry horizon](g450-a-seldom-sources-jitter-holds-for-a-horizon.md)
- [H1: an open roll silenced other hosts](h1-open-roll-silenced-others.md)
- [H2: nothing paged after 10,000 held windows](h2-ten-thousand-windows.md)
- [H3: one failed window silenced a rule for the whole hold](h3-failed-window-silenced-a-rule.md)
- [H4: every early pass replayed the whole hold](h4-early-passes-replayed-everything.md)
- [H5: forgetting ended the wait](h5-forgetting-ended-the-wait.md)
- [H6: a series that had caught up stayed mute](h6-caught-up-series-stayed-mute.md)
- [H7: a relapse ended the wait](h7-relapse-ended-the-wait.md)
- [H8: new series behind a waiting sender were given up](h8-new-series-behind-a-waiting-sender.md)
- [H9: a hold that outlasted the retention paged falsely](h9-hold-outlasted-the-retention.md)
- [H10: restarts forgot the load balancer's sign](h10-restarts-forgot-the-sign.md)
- [H11: a release also voided the next outage](h11-release-voided-the-next-outage.md)
- [H12: an old sign cut a later outage of the load balancer short](h12-old-sign-cut-an-outage-short.md)
- [H14: a series that vouched late made an early pass skip a transition](h14-a-late-voucher-skipped-a-transition.md)
- [H15: once all sampled tenants had left, an outage of the load balancer was missed](h15-a-sample-of-tenants-that-have-left.md)
- [H16: health checks that stopped were no sign beside a direct writer, or across a restart](h16-health-checks-that-stopped.md)
- [H17: a sender that was always a little too late paged for good](h17-a-sender-that-is-always-late.md)
- [H18: senders that a flood of connections kept out were not awaited](h18-a-full-accept-queue.md)
- [H19: a tenant with health checks of its own could hold every other for good](h19-a-tenant-that-feigns-an-outage.md)
- [H20: a flood of connections holds every tenant's missing-data alerts while it lasts](h20-a-flood-of-connections-holds-all.md)
- [H21: a sender that was always late still paged, if its age wandered or it collected its points](h21-late-senders-without-a-steady-age.md)
- [H22: a stuck agent held the series of another agent on its host](h22-another-agent-on-the-same-host.md)
- [H23: an irregular series waited longer than a horizon, and a scenario failed now and then](h23-an-irregular-series-waited-too-long.md)
- [H24: restarts ended the wait for a tenant that had stopped with the health checks](h24-restarts-forgot-a-wait.md)
- [H25: a wait came back an hour after its release](h25-a-released-wait-came-back.md)
- [H26: a slow, irregular series was given up just after its sender had returned](h26-a-slow-irregular-series-was-given-up.md)
- [H27: a stranger's health checks now and then make a quiet node seem deserted](h27-a-strangers-checks-at-a-quiet-node.md)
- [H28: pods that checked a node and ended held their tenant for good](h28-pods-that-end-held-their-tenant-for-good.md)
- [H29: a stranger who checks through the load balancer can make its route seem lost](h29-a-stranger-checks-through-the-balancer.md)
- [H30: a tenant with thousands of routes is minutes late, though nothing has failed](h30-a-tenant-with-many-routes-is-late.md)
- [P14: a sender that kept to a node which was cut off paged after one horizon **(open)**](p14-sender-keeps-to-a-cut-off-node.md)
- [P650: a site that is cut off in the first seconds after finalizing pages falsely **(open)**](p650-a-site-cut-in-the-first-seconds-after-finalizing.md)
- [T120: after a long outage, a Collector over gRPC returns later than the retry horizon, and its host pages](t120-a-collector-that-connects-late.md)
- [T121: when a node loses power, the hosts of the Collectors that used it over gRPC page](t121-collectors-that-keep-to-a-dark-node.md)
- [T291: on slow disks a gateway's backlog grows, no node waits for it, and its hosts page](t291-a-gateways-backlog-on-slow-disks.md)
- [T310: series with `__type__` or `__unit__` paged on late data](t310-type-and-unit-labels-hid-a-late-series.md)
- [T316: a silent site is taken for one dead host if its hosts share an `instance`](t316-a-site-whose-hosts-share-an-instance.md)
- [T343: a delta that two sites add to looked complete while one was awaited](t343-a-shared-delta-looked-complete.md)
- [T346: a rule with `smoothed` did not wait for the point after its window](t346-smoothed-did-not-wait-for-the-next-point.md)
- [T494: one node's restart holds a third of the tenants' aggregate alerts for two hours](t494-a-restart-holds-aggregates-for-two-hours.md)
- [T495: a single host that reports its pods is taken for a site, and pages two hours late](t495-a-host-that-reports-its-pods.md)
- [T620: a stale marker that is a histogram makes a pair look complete, so its alerts page and resolve on late data](t620-a-histograms-stale-marker-vouches-for-a-pair.md)
- [T621: a new target's `up` of 0 does not wait for the pair's late half, and pages](t621-a-new-targets-up-does-not-wait.md)
- [T623: an SDK's gap resolves every `histogram_quantile` alert, and pages for a low `histogram_count`](t623-an-sdks-gap-ends-latency-alerts.md)
- [T624: an SDK's gap resolves a firing alert whose range is longer than twice the gap **(open)**](t624-an-sdks-gap-resolves-a-long-range.md)
- [T625: an SDK's gap pages if its process was replaced in the outage, or was idle just before **(open)**](t625-a-deploy-in-an-outage-pages.md)
- [T630: one dead or stuck half holds pages that the other half has all the points for **(open)**](t630-one-dead-half-holds-the-pairs-pages.md)
- [T651: deleting a metric ends the wait for a site that is cut off, and all its hosts page](t651-a-deletion-ends-the-wait-for-a-site.md)
- [T653: a silent site is not awaited if its requests begin and end with the same target](t653-a-site-behind-a-gateways-own-series.md)
- [T700: a site that sends only a shared delta is not awaited](t700-a-site-of-shared-deltas-is-not-awaited.md)
- [T720: a gRPC sender pages if only the load balancer's way to its node goes dark **(open)**](t720-a-channel-whose-way-to-a-healthy-node-is-dark.md)
- [T721: a gateway that falls behind pages until three tenants show its queue **(open)**](t721-a-queue-of-few-tenants-pages.md)
- [T722: hosts under one name that differ only in port and job pass for one host **(open)**](t722-hosts-that-differ-only-in-port-and-job.md)
- [T860: hosts that share the name in `instance` pass for one, and a cut pages for all](t860-hosts-with-pods-pass-for-one.md)
- [T861: a single host's labels pass for a site, so its death pages two hours late **(open)**](t861-one-hosts-labels-pass-for-a-site.md)
- [T862: three tenants that lag hold a punctual tenant's pages for as long as their lag grows](t862-three-lagging-tenants-hold-all-others.md)
- [T904: after an outage, a gateway that drains its backlog slowly pages every team](t904-a-draining-gateway-pages.md)
- [T1120: after an SDK's gap an ended alert was kept for its whole range, so two blips met a `for`](t1120-a-kept-alert-joined-two-blips.md)
- [T1121: an SDK's gap resolved a firing alert that has a difference or a guard](t1121-an-sdks-gap-resolved-a-difference.md)
- [T1123: a series of deltas that began after an outage held a true page, though nothing was lost](t1123-a-new-series-of-deltas-held-a-page.md)
- [T1140: what sites left of the common source fell silent, and held pages](t1140-what-sites-leave-behind-holds-the-tenant.md)
- [T1141: one host becomes a site, so its death is awaited for two hours **(open)**](t1141-one-host-of-a-fleet-becomes-a-site.md)
- [T1142: a site that wrote through three or more addresses paged when it was cut off](t1142-a-pool-of-addresses-is-not-awaited.md)
- [T1143: a scraper that moved while some targets were replaced held its tenant](t1143-a-scrapers-old-address-is-awaited.md)
- [T1144: a host with its own agent paged when its whole site was cut off](t1144-a-sites-last-host-pages.md)
- [T1146: a job that posted the same result again, with one bad series, stopped other hosts' pages](t1146-a-job-with-one-bad-line-holds-its-tenant.md)
- [T1147: a sender that shared its count with nobody was awaited, because two others shared another](t1147-a-lone-counter-waits-for-others-sums.md)
- [T1148: a site that had once used its spare uplink was no longer a site](t1148-a-failback-unmakes-a-site.md)
- [T1321: a cut site's hosts paged, although the site was found and awaited **(open)**](t1321-each-node-must-find-a-site-by-itself.md)
- [T1322: an SDK's gap paged after one node was paused or dark for under 45 s](t1322-an-sdks-gap-in-a-short-loss-of-a-node-pages.md)
- [T1380: a retry that passed a long queue again was not awaited](t1380-a-retry-that-passes-a-long-queue-again.md)
- [T1440: a lone Windows host is taken for several **(open)**](t1440-a-lone-windows-host-is-a-site.md)
- [T1441: a site's machines pass for its scraper's containers](t1441-a-sites-machines-pass-for-containers.md)
- [T1442: a source that moves just after stale markers is awaited for a dead host **(open)**](t1442-a-move-after-stale-markers-is-awaited.md)
- [T1443: a dark way to one node pages though the probes show nothing **(open)**](t1443-a-dark-way-still-pages.md)
- [T1444: a load balancer's restart without one node holds a true page](t1444-a-balancers-restart-holds-a-true-page.md)
- [T1445: a renamed host stays a site **(open)**](t1445-a-renamed-host-stays-a-site.md)
- [T1446: a lone host with two exporters is awaited **(open)**](t1446-a-lone-host-with-two-exporters-is-awaited.md)
- [T1465: a source that sent only two shared counts was not awaited](t1465-a-source-of-two-shared-counts-is-not-awaited.md)
- [T1500: a lone host that shares a site's label counts as that site **(open)**](t1500-a-lone-host-shares-a-sites-label.md)
- [T1501: a comma in a site's label](t1501-a-comma-in-a-sites-label.md)
- [T1502: a shared gauge beside shared counts](t1502-a-shared-gauge-beside-shared-counts.md)
- [T1526: the simulation of a short pause missed its limits with most seeds](t1526-pages-are-late-after-a-short-pause.md)
- [U600: a brief silence was measured to the tick that reported its end](u600-a-brief-silence-is-measured-to-its-tick.md)
- [U701: a cut site whose series share one instance pages falsely **(open)**](u701-a-cut-site-with-one-instance-pages.md)
- [V100: a backlog whose oldest points came last paged falsely, and lost a page](v100-a-backlog-whose-oldest-points-come-last.md)
- [V101: a host that died while its node was away did not page](v101-a-host-that-died-while-its-node-was-away.md)
- [V102: tenants that flood a slow intake hold all others](v102-two-flooding-tenants-hold-all-others.md)
- [V1250: hosts that were cut off from one of two nodes paged falsely](v1250-several-hosts-at-a-node-were-taken-for-one.md)
- [V1251: rules stood for as long as the nodes' date was ahead](v1251-rules-stood-for-as-long-as-the-date-was-ahead.md)
- [V1252: the page of the last host at a node came late](v1252-the-last-host-at-a-node-pages-late.md)
- [W4: a series that `max_series` refused was not awaited in a join](w4-refused-partner-of-a-join.md)
- [W5: one point that was sent again and again held its tenant for good](w5-repeated-point-held-for-good.md)
- [W7: new series in a backlog were given up while it was arriving](w7-new-series-in-a-backlog.md)
- [W14: a new series of a known host was not awaited in that host's aggregate](w14-new-series-of-a-known-host.md)
- [W150: the first host to miss its turn can page when most tenants are cut off](w150-the-first-host-to-miss-its-turn.md)
- [W1000: gRPC requests behind a failed write were never seen](w1000-grpc-requests-behind-a-failed-write.md)
- [W2401: the shipped HAProxy failed requests in each rolling restart](w2401-haproxy-failed-requests-in-each-restart.md)
- [W2402: nothing said that the probes of the load balancer had never worked](w2402-probes-that-never-worked-were-silent.md)
- [Y10: an import ended the wait for a sender whose node was lost](y10-import-ended-a-wait.md)

## Rules and the pager

- [A13: a recording rule that catches up sees newer values than it would have on time](a13-a-recording-rule-that-catches-up-sees.md)
- [A14: what rules recorded under a wrong future date stays](a14-what-rules-recorded-under-a-wrong-future.md)
- [A31: a true alert near a gap comes only as a report, which routes can miss **(open)**](a31-a-true-alert-near-a-gap-comes.md)
- [A33: a cluster that starts with its clocks ahead finds no data, and pages **(open)**](a33-a-cluster-that-starts-with-its-clocks.md)
- [A34: while most nodes are down, a cluster without `--alertmanager` tells nobody **(open)**](a34-while-most-nodes-are-down-a-cluster.md)
- [A35: alerts for which there is no room page nobody on their own route **(open)**](a35-a-rule-beyond-its-share-of-alert.md)
- [A36: after `recover` an alert pages again, or is never resolved **(open)**](a36-after-recover-an-alert-pages-again-or.md)
- [A37: a notification comes twice at a change of leader **(open)**](a37-a-notification-comes-twice-at-a-change.md)
- [A39: a recorder that moved to a slower group made `absent` page](a39-a-move-to-a-slower-group-paged-for-an-absence.md)
- [A40: the usage series have a gap after an outage, so `absent` on them pages](a40-the-usage-series-have-a-gap-after.md)
- [A46: a window that a recorder can never finish holds its readers **(open)**](a46-a-window-that-a-recorder-can-never.md)
- [E222: an alert that was silenced throughout pages, if its end is waiting for confirmation](e222-a-silenced-alert-pages-while-its-end-is-confirmed.md)
- [E280: a silenced alert with `keep_firing_for` pages when another site is cut off](e280-a-silenced-alert-that-is-kept-firing-pages.md)
- [E281: a late breach never pages if only its beginning is known when it arrives in a later silence](e281-a-late-page-is-lost-in-a-later-silence.md)
- [E283: a group's offset shifts the silences of all its alerts, which loses pages and makes false ones](e283-a-groups-offset-shifts-its-silences.md)
- [E284: an alert that was inhibited throughout pages, if its start came late](e284-an-inhibited-alert-outlives-its-inhibitor.md)
- [E340: a receiver that takes over 15 s is never paged, or is paged without end](e340-a-slow-receiver-is-never-paged-or-paged-without-end.md)
- [E341: templates override each other by their files' names, so a page goes to the wrong people](e341-templates-override-by-their-names-not-their-order.md)
- [E342: `apply` leaves out the templates that `alertmanager.yml` names, and nobody is paged](e342-apply-leaves-out-templates-that-the-pager-names.md)
- [E343: a shortened page loses the annotation that was its address](e343-a-shortened-page-loses-its-address.md)
- [E344: a dead man's switch is fed for six hours after Tidemark has died](e344-a-heartbeat-alert-outlives-tidemark-by-six-hours.md)
- [E345: a second post of an alert cuts it short, so it resolves and pages again](e345-a-second-post-cuts-an-alert-short.md)
- [E348: renaming a rule file resolves its firing alerts, and then pages for them again](e348-renaming-a-rule-file-resolves-its-alerts-and-pages-again.md)
- [E384: a later tenant of a name is paged with the deleted tenant's alert, and sees its labels](e384-a-later-tenant-is-paged-for-the-deleted-one.md)
- [E400: a mail server that takes over 15 s is never paged, or gets the page again and again](e400-a-slow-receiver-is-never-paged.md)
- [E401: one lost connection to an HTTPS Alertmanager stops all pages for a quarter of an hour](e401-a-dead-http2-connection-stops-all-pages.md)
- [E402: one tenant's incident swallows another's page at Opsgenie or PagerDuty, and then closes it](e402-one-tenant-closes-anothers-incident.md)
- [E403: one lost connection stops a standby for a quarter of an hour, though the first cluster answers](e403-a-dead-http2-connection-stops-a-standby.md)
- [E404: one unanswered request to STS cuts a node off from its bucket](e404-one-lost-answer-for-credentials-ends-the-bucket.md)
- [E407: one lost connection of a probe holds the watermark for four minutes, while every write succeeds](e407-a-dead-http2-probe-holds-all-tenants.md)
- [E513: pages are given up after an hour without their receiver](e513-pages-are-given-up-after-an-hour-without.md)
- [E529: four rare ways to lose a page **(open)**](e529-four-rare-ways-to-lose-a-page.md)
- [F1111: a tenant could be put to rest by a job that had been dropped](f1111-resting-by-a-dropped-job.md)
- [F1112: a replay recorded windows whose data had yet to come](f1112-a-replay-ahead-of-the-ruler.md)
- [G202: receivers that hang kept a healthy receiver's pages back for minutes](g202-hanging-receivers-delay-a-healthy-ones-pages.md)
- [G203: two layouts of templates still paged other people than Alertmanager does](g203-templates-still-load-in-another-order.md)
- [G204: a receiver that had been mended still waited for the attempt that hung](g204-a-mended-receiver-waits-for-the-hanging-attempt.md)
- [G305: on a real clock, a late page that was silenced throughout still paged](g305-a-late-page-never-got-its-survey.md)
- [N4: an alert that flapped never paged through a tenant's own pager](n4-a-flapping-alert-never-pages.md)
- [N5: alerts that shared a group paged as firing after they had resolved](n5-alerts-that-shared-a-group-page-again.md)
- [N6: after a change of `external_labels`, firing alerts stayed firing for a week](n6-external-labels-keep-alerts-firing.md)
- [N10: in the container image, a pager that named a time zone paged nobody](n10-no-time-zones-in-the-image.md)
- [N11: a late alert never paged if `group_interval` was over five minutes](n11-a-late-alert-falls-between-flushes.md)
- [N12: a late alert paged although a silence had covered all its life](n12-a-late-alert-outlasts-its-silence.md)
- [N13: a silent Alertmanager kept `TidemarkAlertsDelayed` from tenants' own pagers](n13-a-silent-alertmanager-holds-up-pagers.md)
- [N14: nobody told a tenant of a delay if all replicas of its groups were down](n14-nobody-reports-a-lost-partitions-groups.md)
- [N16: a receiver that was down was not told of an alert that was muted only at first](n16-muted-only-at-first.md)
- [N17: a deleted tenant's alerts fired for six hours if Alertmanager's clock was a little behind](n17-a-deleted-tenants-alerts-go-on-firing.md)
- [N18: Tidemark's own alerts resolved early, outlived their cause, and paged twice](n18-our-own-alerts-are-forgotten.md)
- [N19: a pager with little room was full although nothing fired](n19-a-small-pager-fills-with-ended-alerts.md)
- [N20: an alert with very long labels never arrived](n20-very-long-labels-never-arrive.md)
- [N21: a redirect to a login counted as a notification](n21-a-redirect-counts-as-notified.md)
- [N22: a clean stop repeated a slow notification](n22-a-clean-stop-repeats-a-notification.md)
- [T101: a recording rule sampled deltas, and kept them marked as deltas](t101-recorded-deltas-were-sampled.md)
- [T143: the history says that it is complete, and lacks alerts that fired](t143-history-misses-pages.md)
- [T144: moving from a Prometheus with `external_labels` splits recorded series in two, so sums double and page falsely](t144-recorded-series-doubled-by-the-move.md)
- [T145: rules that are moved unchanged from Prometheus stop firing, or fire falsely, with no warning](t145-moved-rules-mean-something-else.md)
- [T146: after resharding, a tenant's usage nearly doubles, and the documented alert on it pages falsely](t146-resharding-doubles-usage.md)
- [T261: removing a rule just after an outage loses the page for a breach in it](t261-a-removed-rule-loses-a-late-page.md)
- [T262: if nodes fail during a tenant's deletion, its alerts go on firing](t262-a-deleted-tenants-alerts-go-on-firing.md)
- [T293: when 15,000 pods breached a rule together, it sent no page and no notice](t293-a-large-incident-paged-nobody.md)
- [T311: a new group skipped all its rules if one of them read a new recording rule](t311-a-new-group-skipped-all-its-rules.md)
- [T312: after a cut, an alert is inhibited by one that had ended before it began](t312-inhibition-loses-late-pages.md)
- [T313: a silence that begins after a late alert has ended swallows its page](t313-a-later-silence-swallows-a-late-page.md)
- [T314: a neighbour without a result kept an edited rule's old series alive](t314-an-empty-neighbour-kept-old-series-alive.md)
- [T315: one of two rules resolves an alert that the other still gives](t315-a-twin-rule-resolves-a-firing-page.md)
- [T342: alerts that differ only in `exported_tenant` become one at an outside Alertmanager](t342-alerts-merge-over-exported-tenant.md)
- [T348: a template that fails in PagerDuty's `severity` stops the page](t348-a-failing-template-in-a-severity.md)
- [T377: groups that share a recorded metric's name hardly ran **(open)**](t377-groups-of-one-metric-took-turns.md)
- [T492: the pager refuses alerts and silences whose times Alertmanager takes](t492-times-that-alertmanager-takes.md)
- [T493: `pager apply` refuses a template file that begins with a tab](t493-a-template-that-begins-with-a-tab.md)
- [T629: one 429 after a stand-in leaves all of a group's alerts unnamed, and they count as told](t629-a-429-leaves-alerts-unnamed.md)
- [T631: for an Alertmanager that refuses dots, alerts that differ only in `host.name` merge if they also have `host_name`](t631-classic-names-merge-alerts.md)
- [T644: a retention rule deletes the `target_info` that a running rule reads by `info()`](t644-retention-deletes-what-info-reads.md)
- [T645: the history lacks the alerts that a retention rule has deleted, and does not warn](t645-history-is-short-after-a-retention-rule.md)
- [T647: an alert with `info()` does not wait for the rule that records `target_info`, and pages falsely after an outage](t647-info-does-not-wait-for-a-recorded-target-info.md)
- [T710: an outside Alertmanager pages for a late alert that was muted in its own time **(open)**](t710-an-outside-alertmanager-mutes-by-the-present.md)
- [T711: an alert pages while the one that would inhibit it is withheld **(open)**](t711-a-withheld-alert-inhibits-nothing.md)
- [T712: an outside Alertmanager swallows a late page that cannot be left firing **(open)**](t712-a-late-page-that-cannot-be-left-firing.md)
- [T731: a recorded filter of deltas is miscounted](t731-a-recorded-filter-of-deltas-is-miscounted.md)
- [T800: a late page that one route mutes blocks the alert's next page on every route](t800-a-muted-route-blocks-the-next-page.md)
- [T801: an ended page that is left firing through a silence inhibits live alerts](t801-a-page-left-firing-inhibits-live-alerts.md)
- [T802: after a silence, an alert that no late point can undo waits for an unrelated site](t802-a-certain-alert-waits-after-its-silence.md)
- [T803: a running recording rule stopped for up to five minutes when it was given a new input](t803-an-edited-recorder-stopped-recording.md)
- [T804: one new recorder of a shared metric blinded a new alert to all the running ones](t804-a-new-recorder-blinded-a-new-alert.md)
- [T820: a rule that added two counts failed while one was quiet](t820-a-quiet-delta-failed-its-rule.md)
- [T821: a rule with `or vector(0)` recorded two series by turns](t821-a-default-of-zero-split-a-recorded-series.md)
- [T822: the zeros between recorded deltas kept an alert from firing](t822-recorded-zeros-kept-an-alert-from-firing.md)
- [T827: a recorded sum gained a label, so a join on it found nothing](t827-a-recorded-sum-gained-a-label.md)
- [T900: a recorder that was turned to a new recorded input stored its default, and paged](t900-a-refactored-recorder-paged-falsely.md)
- [T901: a recorder over 8 MiB stayed owed after it was aggregated, and its alerts never paged](t901-an-aggregated-recorder-owed-for-ever.md)
- [T902: renaming a group, or changing its interval, loses or doubles recorded deltas](t902-a-renamed-group-miscounts-recorded-deltas.md)
- [T903: a series that ends as its recorder's group is renamed is never marked stale, and pages](t903-a-moved-recorder-leaves-ended-series.md)
- [T920: a fault loses the late page that is kept for a silence](t920-a-fault-loses-a-page-kept-for-a-silence.md)
- [T921: a late page that on-call silences at once pages again when the silence ends](t921-a-page-silenced-at-once-comes-again.md)
- [T922: a rule whose result had an empty label name stopped its whole group](t922-an-empty-label-name-stopped-its-group.md)
- [T1020: renaming a slow recorder that had yet to begin stalled its readers' groups](t1020-a-renamed-recorder-stalled-its-readers.md)
- [T1021: a deleted recorder's series lingers, and its readers stall, until a new and slow neighbour begins](t1021-a-new-slow-recorder-holds-a-deleted-ones-readers.md)
- [T1100: a running recorder with a default stopped when it was given a new input](t1100-a-recorder-with-a-default-stopped.md)
- [T1102: `rules apply` gave a new recorder an external label that its input never had](t1102-apply-labelled-a-rule-of-another-sender.md)
- [T1103: `rules apply` copied a hand-written label to another rule of the metric](t1103-apply-copied-a-namesakes-label.md)
- [T1106: undoing a recorder's move to a slow group made `absent` page](t1106-an-undone-move-paged-for-absence.md)
- [T1300: after a recorder's interval was shortened, its reader paged on late data](t1300-a-faster-recorder-paged-on-late-data.md)
- [T1301: a mute that began while a receiver was down lost the pages from before it](t1301-a-later-mute-lost-a-failed-page.md)
- [T1302: in good health, silences were off by the lateness **(open)**](t1302-silences-were-off-by-the-lateness.md)
- [T1304: an edit of the routes lost the pages that a failing receiver was owed](t1304-a-route-edit-lost-failed-pages.md)
- [T1320: an alert that fired again after an unconfirmed resolution did not page](t1320-an-alert-fired-again-after-an-unconfirmed-resolution.md)
- [T1400: a rule that moves twice while it owes its windows ends its series at another time](t1400-a-rule-that-moves-twice-in-a-debt.md)
- [T1410: rules that were moved at different times no longer matched](t1410-a-move-in-two-stages-lost-pages.md)
- [T1411: a new rule of a moved metric did not match its sibling](t1411-a-new-slo-never-paged.md)
- [T1412: an edit took the external label off a moved rule](t1412-an-edit-took-the-label-off.md)
- [T1413: a reader that was posted with its moved recorder never paged](t1413-groups-posted-together-lost-pages.md)
- [T1414: `ALERTS` kept the label of a moved rule, and no longer matched it](t1414-alerts-kept-a-moved-rules-label.md)
- [T1415: an alert that was always inhibited paged after its receiver had failed](t1415-an-inhibited-alert-paged-after-a-failure.md)
- [T1416: a stand-in gave a range more points than its rule could record](t1416-a-stand-in-inflated-a-sum.md)
- [T1417: a recording rule that was replaced in two steps left a gap, and paged](t1417-a-rename-in-two-steps-paged.md)
- [T1418: a series that ended while its recorder moved several times was never marked stale](t1418-quick-moves-left-an-ended-series.md)
- [T1450: a moved rule does not match a metric that first appears after the move](t1450-a-moved-rule-misses-a-later-metric.md)
- [T1490: a silence only put off the page](t1490-a-silence-only-put-off-the-page.md)
- [T1491: no page came between two mutes](t1491-no-page-between-two-mutes.md)
- [T1492: a receiver that hangs loses a page](t1492-a-hanging-receiver-loses-a-page.md)
- [T1493: a wholly silenced alert pages after an edit](t1493-a-silenced-alert-pages-after-an-edit.md)
- [T1494: an edit loses a page that is not yet owed](t1494-an-edit-loses-a-page-not-yet-owed.md)
- [U512: a rule that was edited while it waited for confirmation paged late](u512-an-edit-waits-for-confirmation.md)
- [U513: what a rule recorded during a gap paged long after the gap was filled](u513-records-of-a-filled-gap-page-later.md)
- [U514: confirmation missed the gap of an irregular or slow series](u514-no-confirmation-for-irregular-or-slow-series.md)
- [U516: a crash paged 90 s late if its pod then died](u516-a-final-breach-waited-for-confirmation.md)
- [U517: a healthy host paged one interval late if its rule had just joined a waiting lane](u517-a-rule-that-joins-a-waiting-lane.md)
- [U700: a second rule's points were dropped, and it was shown as healthy](u700-a-second-rules-points-were-dropped.md)
- [U901: a new leader paged for the records of a gap that had been filled](u901-a-new-leader-paged-for-the-records-of-a-gap.md)
- [U902: an alert on a range of records paged for a gap that had been filled](u902-a-range-of-records-pages-for-a-filled-gap.md)
- [U1501: a late page that is over is sent, though it was muted throughout **(open)**](u1501-a-late-page-that-was-muted-throughout.md)
- [U1502: an alert pages while the rule that would inhibit it catches up **(open)**](u1502-an-inhibitor-whose-rule-is-behind.md)
- [U1503: the early spells of an alert that flapped through a long hold are passed over](u1503-early-spells-of-a-flapping-alert.md)
- [U1504: a long hold after a correction of the date skips windows](u1504-a-hold-after-a-correction-skips-windows.md)
- [V951: `changes` of a recorded count paged for a gap that was filled](v951-changes-of-a-count-paged-for-a-gap.md)
- [V1000: a resolved page was repeated as firing](v1000-a-resolved-page-was-repeated-as-firing.md)
- [V1002: a new side lane took its work from whichever step ended first](v1002-a-side-lane-took-any-steps-work.md)
- [W1: groups that waited for another stopped all of the tenant's rules on their node](w1-groups-that-wait-stop-the-rest.md)
- [W2: editing a recording rule during a hold counted its series twice](w2-an-edit-in-a-hold-counts-series-twice.md)
- [W3: a new or renamed recording group left a hole that its readers paged on](w3-a-new-recorder-leaves-a-hole.md)
- [W8: no new alert paged on a node that was short of memory](w8-no-new-alert-pages-on-a-full-node.md)
- [W9: one series that was left out suspended whole rules](w9-one-left-out-series-suspends-whole-rules.md)
- [W11: editing a recording rule's labels during a hold resolved an alert early](w11-an-edit-in-a-hold-resolves-an-alert.md)
- [W12: changing an alert's labels during a hold lost the pages of the hold](w12-a-new-label-loses-the-pages-of-a-hold.md)
- [W13: late series took an early result over `limit`, and caused a false page](w13-late-series-pass-a-limit.md)
- [W16: the benchmark counted an alert that was firing as missed](w16-the-benchmark-misses-a-firing-alert.md)
- [W17: a recording rule that was moved and relabelled counted its series twice for five minutes](w17-a-moved-rule-leaves-its-old-series.md)
- [W18: a recording rule that was both moved and relabelled during a hold counted its series twice](w18-a-rule-moved-in-a-hold-overlaps.md)
- [W19: an edit during a hold applied to the windows before it, and could lose their pages](w19-an-edit-reaches-back-into-a-hold.md)
- [W20: without `send_resolved`, a muted alert did not page anew after the rest of its group had ended](w20-a-muted-alert-does-not-page-anew.md)
- [W21: a new group recorded for the time before it was made](w21-a-new-group-records-the-past.md)
- [W22: a total over series of which one was left out misses a breach](w22-a-total-with-left-out-series-misses-a-breach.md)
- [W23: an outside Alertmanager with a long `group_interval` could miss a late alert **(open)**](w23-a-long-group-interval-outside.md)
- [W24: a node that is cut off reports a delay that there is not](w24-a-cut-off-node-reports-a-delay.md)
- [W25: if the catalog keeps no revision, an edit still reaches back into a hold](w25-an-edit-without-a-kept-revision.md)
- [W26: a slow notification came twice when a leadership was handed back](w26-a-leadership-that-is-handed-back.md)
- [W27: the last page of a renamed group resolved the same alert of its successor **(open)**](w27-a-renamed-group-resolves-its-successor.md)
- [W28: a long `query_offset` or negative `offset` could not be taken back](w28-a-long-offset-cannot-be-taken-back.md)
- [W29: an `@` in the future could not be taken back](w29-a-future-time-cannot-be-taken-back.md)
- [W30: a rule that reads left-out series goes on for the others, though promise R12 says that it stops](w30-a-rule-with-left-out-series-goes-on.md)
- [W31: after a lost block, an old threshold judged what a new expression recorded](w31-an-old-threshold-judges-a-new-expression.md)
- [W32: the hole that a lost block left in a recorded series paged](w32-the-hole-of-a-lost-block-pages.md)
- [W33: a renamed group's short page cut short one that a long `group_interval` needed](w33-a-namesake-cuts-a-long-turn-short.md)
- [W34: a large `tidemark rules apply` stopped halfway, with no fault](w34-a-large-apply-stops-halfway.md)
- [W35: an Alertmanager that restarted lost a late page](w35-a-late-page-is-not-repeated.md)
- [W36: a recording rule that was too costly made its readers page](w36-a-costly-recorder-pages.md)
- [W37: the readers of a crashed recording rule blamed `max_series`](w37-every-gap-blames-max-series.md)
- [W38: an early pass judged the windows of a gap, and paged falsely](w38-an-early-pass-judges-a-gap.md)
- [W39: an alert with a range of over an hour pages for an old hole in a recorded series](w39-a-long-range-sees-an-old-hole.md)
- [W40: an Alertmanager that restarted just before a late page was resolved lost it](w40-a-restart-just-before-the-resolution.md)
- [W41: a renamed group's silenced page hid its successor's, in a tenant's own pager](w41-a-namesake-hides-an-unsilenced-spell.md)
- [W42: an early pass judged a gap of its own group through an offset](w42-an-offset-reaches-its-own-groups-gap.md)
- [W43: a breach never pages if it ends while the alert's range covers a hole](w43-a-breach-ends-while-a-range-covers-a-hole.md)
- [W44: a gap was forgotten when its rule moved, and its readers paged for the hole](w44-a-gap-is-forgotten.md)
- [W45: a second gap replaces the first, and a reader with an offset of days pages for that](w45-a-second-gap-replaces-the-first.md)
- [W46: recording rules passed a gap on for a month, or dropped it after an hour](w46-a-gap-goes-round-too-long-or-not-at-all.md)
- [W47: a hole was taken not to be the reason for an alert though it was](w47-a-hole-is-taken-for-harmless.md)
- [W48: series that were left out blinded the alerts of others for their whole range](w48-left-out-series-blind-others-for-a-whole-range.md)
- [W49: a gap is dropped too soon between groups that read each other](w49-a-gap-between-groups-that-read-each-other.md)
- [W50: dropped gaps took the room of every tenant's rules, for good](w50-dropped-gaps-take-the-room-of-rules.md)
- [W51: a gap could be written to the catalog before the upgrade was finalized](w51-a-gap-reaches-the-catalog-before-the-upgrade.md)
- [W52: counting the points in a gap made a false page, and kept back a real one](w52-counting-a-series-points-goes-wrong.md)
- [W53: a series that misses the end of a gap can seem whole](w53-a-series-that-misses-the-end-of-a-gap.md)
- [W54: an alert that overwrites a label resolves late while its range covers a hole](w54-an-overwritten-label-delays-a-resolution.md)
- [W57: a revived catalog forgets the gap of a rule that has just moved](w57-a-revived-catalog-forgets-a-gap.md)
- [W61: a recording rule that failed ended its gap, and its readers paged for the series that had been left out](w61-a-failing-recorder-ends-its-gap.md)
- [W65: an alert failed as its range left a gap whose recorder had become slower](w65-no-window-of-a-gap-to-count.md)
- [W66: after nine gaps, no series counted as whole for a long range](w66-no-series-is-whole-in-joined-gaps.md)
- [W67: the search for circles delayed a tenant's pages](w67-the-search-for-circles-delays-pages.md)
- [W70: an alert went on with the wrong one of two values that were left out](w70-two-recorders-of-a-left-out-series.md)
- [W71: a receiver that is no Alertmanager was posted a silence](w71-a-testimony-for-a-receiver-of-alerts.md)
- [W72: a witness that did not answer delayed pages](w72-a-silent-witness-delays-pages.md)
- [W81: a failing recorder moved, and its readers paged for the series that had been left out](w81-a-failing-recorder-moves.md)
- [W82: before an upgrade was finalized, endless edits of a group held the readers of its alerts](w82-endless-edits-hold-a-reader.md)
- [W83: a merged gap held all its readers for the longest interval of its parts](w83-a-merged-gap-takes-the-longest-interval.md)
- [W84: a failing recorder was mended or dropped, and its readers missed a breach](w84-a-mended-recorder-holds-its-readers.md)
- [W85: a moved recorder that had no series held its readers](w85-a-successor-without-series-holds-its-readers.md)
- [W86: a total beside a lost block paged for a hole that its recorder read](w86-an-early-total-pages-for-its-recorders-hole.md)
- [W87: a total beside a lost block could read less than was checked for it](w87-an-early-total-reads-an-older-view.md)
- [W88: pages that waited for a namesake kept each other waiting](w88-later-pages-keep-an-earlier-one-waiting.md)
- [W89: a question for the routes used up the time of the post that followed](w89-a-question-uses-up-a-posts-time.md)
- [W90: rules waited for a revived catalog that failed again](w90-rules-wait-for-a-revived-catalog.md)
- [W91: a partition that is reset repeats old pages](w91-a-reset-partition-repeats-old-pages.md)
- [W92: a merged gap holds the readers of each of its metrics for the holes of all](w92-a-merged-gap-holds-for-its-whole-span.md)
- [W93: an alert pages for a hole whose gap no survivor of a recovery has](w93-a-gap-that-no-survivor-has.md)
- [W94: a total beside a lost block paged when two deletions evened out](w94-two-deletions-even-out.md)
- [W95: a total beside a lost block paged for a deletion that a late write undid](w95-a-late-write-hides-a-deletion.md)
- [W96: readers paged before a slow successor had had its window](w96-a-slow-successor-is-misjudged.md)
- [W97: a recorder that had since gone held a reader that was behind](w97-a-recorder-that-has-gone-holds-a-reader.md)
- [W98: a window that had waited asked for a group that was gone](w98-a-waiting-window-asks-for-a-finished-group.md)
- [W99: a rule's results stood still under a leader with an old catalog](w99-results-stand-still-under-an-old-catalog.md)
- [W100: a note from a wrong date kept a breach from paging after a reset](w100-a-note-of-pages-outlasts-a-wrong-date.md)
- [W101: after a reset, an owed page never came if some of its points were lost](w101-a-note-of-pages-vouches-for-an-owed-page.md)
- [W106: a late page of a group with a long interval still outlasted its silence](w106-a-long-interval-hides-a-late-page.md)
- [W107: the questions ahead could cut a late page short](w107-questions-ahead-cut-a-late-page-short.md)
- [W108: the catalog forgot a deleted group while its resolution was on its way](w108-a-resolution-outlasts-its-revision.md)
- [W109: a leader whose clock was ahead forgot who had asked for namesakes](w109-a-wrong-clock-forgets-the-askers.md)
- [W111: a recorder that was made much later, and had gone, held a reader that was behind](w111-a-later-recorder-holds-a-reader.md)
- [W112: a pause in the input of a slow successor paged, once its group had been made faster](w112-a-pause-in-a-slow-successors-input.md)
- [W113: a reader that looks back misjudges a successor whose revision has been finished](w113-a-finished-revision-takes-its-interval.md)
- [W114: a slow recorder that was made too late, and had gone, held a reader that was behind](w114-a-slow-later-recorder-holds-a-reader.md)
- [W115: the questions ahead held up other pages, and were asked every 10 s in a storm](w115-a-question-ahead-holds-up-pages.md)
- [W116: the questions about one late page used up those of another](w116-questions-ahead-use-up-anothers.md)
- [W117: a jump of the cluster's time made a new leader forget who had asked for namesakes](w117-a-jump-of-time-forgets-the-askers.md)
- [W120: a slow rule that was added too late to an older group, and has gone, holds a reader](w120-a-rule-that-has-gone-has-no-date.md)
- [W121: a reader waits for a slow successor that takes nothing over](w121-a-slow-successor-that-takes-nothing-over.md)
- [W122: making a recorder faster shortens its earlier gap](w122-a-faster-interval-shortens-an-earlier-gap.md)
- [W550: a gap of seconds held a true page for its whole range](w550-a-hole-holds-a-page-without-bound.md)
- [W551: a ratio paged for an SDK's gap on one of its sides](w551-a-ratio-with-a-gap-on-one-side.md)
- [W1200: a deleted rule's records lost a promotion's mark](w1200-a-deleted-rules-records-lose-a-promotions-mark.md)
- [W1202: a cluster that yielded left its own pages open](w1202-a-cluster-that-yields-leaves-its-pages-open.md)
- [W2101: the records of a rule that came and went during a cut were not marked](w2101-a-rule-that-came-and-went-during-a-cut.md)
- [W2800: a notice that began late came twice for the same senders](w2800-a-notice-that-began-late-came-twice.md)

## Storage, backups and imports

- [A1: a second value gets 2xx and is not kept, if only the bucket has the first](a1-a-second-value-is-acknowledged.md)
- [A49: a restore brings back deleted points from blocks that were set aside](a49-a-restore-brings-back-deleted-points-from.md)
- [A52: `backup` sends the admin token to whatever listens at a node's URL, and holds pagers' secrets in the clear](a52-backup-sends-the-admin-token-to-whatever.md)
- [A53: deleted points stay in the bucket after a node has moved](a53-deleted-points-stay-in-the-bucket-after.md)
- [D1: a failed sync, a restart and a reboot left a hole in the log](d1-failed-sync.md)
- [D2: a node that was out of files exited when it trimmed its log](d2-trim-without-descriptors.md)
- [D3: a late PUT set the bucket's catalog or dashboards back](d3-late-put.md)
- [D4: a backup that was killed and run again said success, and could not be restored](d4-late-upload.md)
- [D5: a restore from the bucket succeeded with less, if a listing was short](d5-short-listing.md)
- [D6: one frozen node hung every backup, and one stalled answer hung a restore](d6-commands-hang.md)
- [D7: sealing stopped for good after a leader had gone back to an older list](d7-sealing-stops-after-going-back.md)
- [D8: a replica that was refilled from a node with the wrong bucket lacked its blocks](d8-refilled-from-a-wrong-bucket.md)
- [D9: a copy that was seconds old overwrote the newer dashboards in the bucket](d9-copy-that-is-seconds-old.md)
- [D10: a restore from the bucket took an older list if the listing lagged](d10-lagging-listing.md)
- [D11: a killed backup's late manifest hid the run that came after it](d11-late-manifest.md)
- [D12: a former leader's late PUT set the bucket's copy back if its clock was ahead](d12-late-put-with-a-clock-ahead.md)
- [D13: a node whose bucket was a copy of the right one sealed where no other looks](d13-a-copy-of-the-bucket.md)
- [D14: a restore that was killed left the limits lifted](d14-killed-restore.md)
- [D15: a lost block stopped the alerts that share a group with a rule that reads it](d15-lost-block-stops-a-group.md)
- [D16: a later tenant of a name inherited a deleted one's record of loss](d16-later-tenant-inherits-a-loss.md)
- [D17: a verbatim write could store a histogram that no query can show](d17-verbatim-zero-bucket.md)
- [D18: blocks from before a leader went back stayed in the bucket, deleted points and all](d18-blocks-from-before-going-back.md)
- [D19: a copy that was restarted at once overwrote the newer dashboards in the bucket](d19-copy-that-is-restarted-at-once.md)
- [D20: a PUT that was delayed across a recovery hid what was saved after it](d20-put-from-before-a-recovery.md)
- [D21: a busy copy overwrote the newer rules and settings in the bucket](d21-busy-copy-overwrites-the-catalog.md)
- [D22: a replica that never saw a lost block could not save its points](d22-follower-that-never-saw-a-lost-block.md)
- [D23: a leader still sealed nothing if the block that it never saw was recent, or the only one](d23-leader-stuck-behind-a-lost-block.md)
- [D24: the blocks of a partition's first seal stayed in the bucket for good if its proposal failed](d24-blocks-of-a-first-list-that-failed.md)
- [D25: after two leaders had gone back, the earlier blocks stayed in the bucket](d25-salvage-forgets-the-predecessors.md)
- [D26: a rescued point gave way to a later one with its timestamp](d26-rescued-points-come-last.md)
- [D27: a majority that is given a copy of the bucket seals into the copy](d27-majority-with-a-copy-of-the-bucket.md)
- [D28: a catalog that was kept from before a recovery could be overwritten](d28-kept-catalog-is-overwritten.md)
- [D29: a stale leader or a failed salvage left blocks that no deletion reached](d29-uploads-under-an-unknown-id.md)
- [D30: a damaged block kept a lost one from ever being given up](d30-damaged-block-stops-a-rescue.md)
- [D31: one paused replica took the others' say about a block away](d31-a-paused-replica-silences-the-others.md)
- [D32: a restart lost the only copy of a block that another replica's bucket lacked](d32-a-restart-loses-a-disputed-copy.md)
- [D33: disputed copies were dropped as soon as the replica that lacked them fell silent](d33-a-dispute-ended-with-a-silence.md)
- [D34: an acknowledged request lost the exemplars that were not stored within a second](d34-acknowledged-exemplars-were-dropped.md)
- [D35: exemplars that waited for their partition took memory that nobody counted](d35-waiting-exemplars-took-uncounted-memory.md)
- [D36: a node with a wrong clock acknowledged exemplars and dropped them](d36-a-wrong-clock-dropped-exemplars.md)
- [D37: where commits are slow, a sender with exemplars is stuck though plain writes succeed](d37-exemplars-behind-slow-commits.md)
- [D38: the memory for its exemplars kept a request out of a full node](d38-exemplars-kept-a-request-out-of-a-full-node.md)
- [D39: transfers from a node whose reads hung kept a replica from being filled by a healthy one](d39-hung-transfers-took-every-place.md)
- [D40: a node with a wrong clock still dropped an exemplar that came with an old point](d40-an-old-point-hid-a-wrong-clock.md)
- [D41: while transfers from one node hung, a single one from another kept all the rest of that node's waiting](d41-one-hung-transfer-shut-out-its-source.md)
- [D42: exemplars that were too new made a node doubt its right clock, and refuse their sender for good](d42-exemplars-kept-up-a-doubt.md)
- [D45: a listing that lagged made a leader take its bucket for a wrong one](d45-a-lagging-listing-stops-sealing.md)
- [D46: a listing that lagged hid the later list from a log that had gone back](d46-a-lagging-listing-hides-a-later-list.md)
- [D47: on a crowded machine, a breach in a hold with many edits never paged](d47-no-page-after-a-hold-on-a-crowded-machine.md)
- [D55: a log that had gone back overwrote the only sign of the later list](d55-a-saved-list-hid-the-later-one.md)
- [D56: a healthy new cluster counted failures of its bucket](d56-a-healthy-bucket-counted-failures.md)
- [D58: after an upgrade, a rescue kept the later of two values though a follower had all the points](d58-a-rescue-after-an-upgrade-kept-the-later-value.md)
- [D59: a block that the log may never have accepted is kept for good, or was deleted too soon](d59-a-block-in-doubt.md)
- [D60: a recovered partition that had left its ID in doubt salvaged nothing](d60-no-salvage-after-a-new-id.md)
- [D61: a stale leader could set `latest` back, and so hide the later list](d61-a-stale-leader-sets-the-pointer-back.md)
- [D62: after a rollback, a doubt in the list kept deleted points in the bucket](d62-a-doubt-that-an-older-release-misread.md)
- [D63: a recovered partition did not salvage blocks that a lagging listing still showed](d63-no-salvage-of-blocks-that-are-still-listed.md)
- [D64: a log that had gone back deleted a block which only a list of another ID named](d64-a-block-of-a-former-id.md)
- [D65: a rescue of points from before cluster version 7 can keep the later of two values](d65-a-rescue-of-old-blocks-keeps-the-later-value.md)
- [D66: a log that had gone back and sealed again deleted the next block](d66-sealing-again-after-a-recovery-deletes-the-next-block.md)
- [D67: a log that had gone back and sealed again did not salvage blocks that were still listed](d67-sealing-again-after-a-recovery-salvages-nothing.md)
- [D68: as an upgrade was finalized, an ID's milestones could end before its last list](d68-milestones-that-end-too-soon.md)
- [D69: a milestone that could not be read counted as absent](d69-an-unread-milestone-counts-as-absent.md)
- [D70: in a bucket that refuses what is missing, a leader that lacked a block never sealed again](d70-a-refused-block-stops-sealing.md)
- [D71: a leader that left its ID in doubt before it had adopted its list could stop sealing](d71-a-doubt-before-a-list-is-adopted-stops-sealing.md)
- [D72: a recovered partition salvages nothing from a list of another ID](d72-no-salvage-from-a-list-of-another-id.md)
- [D76: a leader went back to deleted blocks from one that it merely might not read](d76-going-back-from-a-refused-block.md)
- [D77: a refusal of a lost block hid the blocks that it was made of](d77-a-refusal-hides-other-blocks.md)
- [D78: a leader went back from a refused block to those that a stale leader then deleted](d78-going-back-to-blocks-that-a-stale-leader-deletes.md)
- [D79: a restore takes a missing milestone to be there, and passes the last list](d79-a-missing-milestone-is-taken-to-be-there.md)
- [D330: a list of version 8 keeps a block that only a copy of the bucket has](d330-a-list-of-version-8-keeps-a-copys-block.md)
- [D560: a recovery took the head of a fork's other side, and dropped its own unsealed points](d560-a-recovery-takes-the-head-of-a-fork.md)
- [D561: a recovery replaced the last good copy of some points by a damaged block](d561-a-recovery-takes-a-damaged-block.md)
- [E310: a restore undoes the settings that were made after `init --from`, and a live site pages](e310-a-restore-undoes-settings-made-after-init.md)
- [E311: a Datadog metric with more series than `max_query_series` cannot be exported](e311-a-large-datadog-tenant-cannot-be-exported.md)
- [E312: the restore steps of 0.4.0 now exit with 3, and misname Datadog's series **(open)**](e312-the-last-releases-restore-steps-misname-series.md)
- [E313: an import that is run again passes over samples that were deleted meanwhile, and exits with 0](e313-an-import-resumes-over-deleted-samples.md)
- [E316: a deletion just before finalizing is undone by the restore that the changelog asks for](e316-a-deletion-just-before-finalizing-comes-back.md)
- [E318: a full stop keeps a `loss_accepted_until` in the future, which hides every later loss](e318-a-full-stop-keeps-a-future-acceptance.md)
- [E319: a restore that takes a few minutes pages falsely on recorded series](e319-a-slow-restore-pages-on-recorded-series.md)
- [E320: a restore from a bucket that was added later lacks whole partitions, and exits with 0](e320-a-bucket-restore-lacks-blocks-not-yet-moved.md)
- [E346: `rules test` fails tests that pass in promtool](e346-rules-test-disagrees-with-promtool.md)
- [E347: `apply` skips the check of external labels if the same folder sets them](e347-apply-skips-the-check-of-external-labels.md)
- [E374: `tidemark apply` does not set a value that equals the present one, so the administrator's later changes replace it](e374-apply-does-not-set-a-value-that-equals-the-present-one.md)
- [E376: `tidemark apply` says "Nothing to change." from a node's stale settings, and exits with 0](e376-apply-at-a-stale-node-changes-nothing.md)
- [E377: `apply` never settles for a budget with `values: {}`](e377-apply-never-settles.md)
- [E379: "Get started" cannot be followed with a token that expires](e379-get-started-fails-with-an-expiring-token.md)
- [E383: `apply` changes the tenant before it finds a file's fault, and misreads some files](e383-apply-finds-a-files-fault-midway.md)
- [E431: one block that is cut short fails other tenants' reads and late writes](e431-a-short-object-fails-other-tenants-reads.md)
- [E432: a block whose object in S3 is empty can never be given up](e432-an-emptied-object-cannot-be-given-up.md)
- [E434: giving up a lost block pages at once for the samples that are about to be restored](e434-giving-up-a-block-pages-for-its-samples.md)
- [E504: one sender ends the wait for all after a restore](e504-one-sender-ends-the-wait-for-all-after.md)
- [E531: senders that come before a restore keep the wrong labels **(open)**](e531-senders-that-come-before-a-restore-keep-the.md)
- [F1090: a restore brought back a retention rule, which then deleted the cluster's points](f1090-a-restore-brings-back-a-retention-rule.md)
- [F1092: retention rules deleted restored points before the rule groups that read them were loaded](f1092-retention-rules-run-ahead-of-a-restore.md)
- [G102: a retention rule that has been removed deletes samples that are written afterwards](g102-a-removed-retention-rule-deletes-later-writes.md)
- [G120: a series that is deleted with no range stays in a follower's listings](g120-a-deleted-series-stays-listed-at-a-follower.md)
- [G121: a long read of one series fetches from the bucket without end](g121-a-long-read-fetches-from-the-bucket-without-end.md)
- [G122: one query fills the disks with its cache, and stops all tenants' writes](g122-a-query-fills-the-disks-and-stops-all-writes.md)
- [G142: after an export and an import, a Datadog tag with several values no longer matches](g142-an-import-forgets-tags-with-several-values.md)
- [G146: filling a gap with `replay --record` leaves up to an interval of deltas out, for good](g146-a-replay-leaves-deltas-out-at-a-seam.md)
- [G147: an import merges the series of Thanos's blocks that differ only in a label which it leaves out](g147-an-import-merges-thanos-blocks-whose-labels-it-drops.md)
- [G149: once retention is raised, `replay --record` records from expired samples, and exits with 0](g149-a-replay-records-from-expired-samples-once-retention-is-raised.md)
- [G150: after a restore or an import, a record of deltas counts some twice, or leaves some out](g150-a-moved-record-of-deltas-counts-twice.md)
- [G320: a read that outgrows the block cache fetches its blocks hundreds of times](g320-a-read-beyond-the-cache-fetches-it-for-each-series.md)
- [G341: after a stopped restore, a newer backup leaves the older one's rules](g341-a-newer-backup-after-a-stopped-restore-keeps-old-rules.md)
- [G343: a tenant whose restore has not ended answers short as complete](g343-a-half-restored-tenant-answers-short-as-complete.md)
- [G344: one overlap of two processes made `rules replay` fail for good](g344-one-stray-sample-stops-a-replay.md)
- [G345: an import from a tenant with a retention rule never carries on](g345-an-import-from-tidemark-never-resumes.md)
- [G349: an import with a token that has a selector lacked the source's notes, and exited with 0](g349-an-import-with-a-selector-token-lacks-the-notes.md)
- [G350: an import failed if the source's proxy passed on only remote read](g350-an-import-fails-behind-a-proxy-that-routes-only-read.md)
- [G370: a restore with an admin token that expires loads nothing](g370-a-restore-with-an-expiring-token-loads-nothing.md)
- [G371: a restore's mark ends with the first site if the tenant has no rules](g371-a-restores-mark-ends-with-the-first-site.md)
- [G372: the restore of a deleted tenant awaits only its first site](g372-a-deleted-tenants-restore-awaits-one-site.md)
- [G373: `starter agent` fails at a node of the last release](g373-starter-agent-fails-at-an-old-node.md)
- [G375: rules go by a half restored tenant](g375-rules-go-by-a-half-restored-tenant.md)
- [G376: a deleted tenant that is half restored answers short as complete](g376-a-deleted-tenants-half-restore-answers-as-complete.md)
- [P63: an object `latest` that could never be read stopped its partition's sealing](p63-an-unreadable-pointer-stops-sealing.md)
- [P66: requests that a node called off counted as failures of a healthy bucket](p66-requests-that-were-called-off-counted-as-failures.md)
- [P70: a node that leads nothing did not count a bucket that hangs](p70-a-follower-did-not-count-a-bucket-that-hangs.md)
- [S4: one tenant's rule made every full backup impossible to restore](s4-restore-stops-at-a-refusal.md)
- [S5: one lost block stopped all backups, the restore from the bucket, and its neighbours' deletions](s5-one-lost-block.md)
- [S7: a backup older than its retention restored nothing, and said that it succeeded](s7-old-backup-restores-nothing.md)
- [S8: a backup took partitions from another cluster, and said that it succeeded](s8-backup-from-another-cluster.md)
- [S9: on a single node, one flipped bit and a backup took the partition down](s9-only-replica-taken-down.md)
- [S10: replicas dropped their copies on the leader's word that a block was in the bucket](s10-dropped-on-the-leaders-word.md)
- [S12: a copy of a cluster on the same bucket spoiled the restore from it](s12-copy-on-the-same-bucket.md)
- [S13: a restore gave a later tenant a deleted tenant's points and dashboards](s13-backup-across-a-reused-name.md)
- [S14: a block that was damaged before its first snapshot went into a backup that said success](s14-block-damaged-before-its-snapshot.md)
- [S16: a restore did not replace settings, and could refuse a deleted tenant](s16-restore-keeps-settings.md)
- [S17: a version 1 bucket could give a later tenant a deleted one's points](s17-version-1-bucket.md)
- [T100: a replay lost a point whenever a series passed between two rules of one name](t100-replay-between-two-rules.md)
- [T140: `tidemark metrics --unused` lists metrics that a firing alert and a saved dashboard read](t140-used-metrics-called-unused.md)
- [T141: `rules replay --record` reported points as added that the tenant's `keep` rule had thrown away](t141-replay-counts-dropped-points.md)
- [T142: a replay says "No alert would have fired" when an alert reads an edited recording rule or another alert of the file](t142-replay-ignores-the-files-own-rules.md)
- [T160: a replay's output met the rules that are meant for senders](t160-replay-meets-senders-rules.md)
- [T163: a retention rule for one half of a pair deleted both, or neither](t163-a-retention-rule-for-one-half.md)
- [T200: a deletion of one half of a pair changed its meaning when it was purged](t200-a-deletion-of-one-half-changes-its-meaning.md)
- [T230: restoring one tenant dropped the settings that it had from `_default`](t230-inherited-settings-lost.md)
- [T231: a restore in the manual's order stored live series under two names](t231-senders-before-a-restore.md)
- [T232: after a long stop, `export` and `restore` left out points that the source still served, and exited with 0](t232-tools-after-a-long-stop.md)
- [T235: the migration from b60e70b renamed every OTLP and InfluxDB series, and paged](t235-migration-renames-series.md)
- [T260: the stored value gets 400, and a refused one gets 204](t260-a-refused-value-is-taken-for-the-first.md)
- [T374: a tenant whose settings had over 64 KiB together could not be restored](t374-large-settings-not-restored.md)
- [T400: one team's blocked queries made the cluster's backup fail to restore](t400-blocked-queries-broke-clients.md)
- [T402: a backup with churn could not be restored into a cluster of the size that it came from](t402-restore-of-churn-never-ends.md)
- [T403: a node that started just before its bucket was mounted took itself for a copy](t403-late-mount-stops-sealing-and-purging.md)
- [T404: a retention rule that matches more series than `max_query_series` is never carried out](t404-retention-rule-obeys-the-query-limit.md)
- [T406: `export` could not copy a tenant with many active series, though it was within its limits](t406-a-large-tenant-cannot-be-exported.md)
- [T407: `import` said "Copied" and exited with 0 for points that the tenant's relabelling had dropped](t407-import-counts-dropped-points.md)
- [T408: the restore that fills in lost points undid every tenant's later edits](t408-restore-undid-later-edits.md)
- [T409: with fewer than three replicas, a removal that left under three nodes never ended](t409-a-small-cluster-never-finishes-a-removal.md)
- [T605: after a lost block is given up, answers have a value that got 400](t605-a-refused-value-is-answered.md)
- [T640: behind a stock nginx, an archive that broke off passed for a backup](t640-a-cut-archive-passed.md)
- [T642: a restore changed the settings of tenants that were not in the backup](t642-restore-changed-other-tenants.md)
- [T643: `rules replay --record` stores wrong values for good, from expired inputs and from rules in the wrong order](t643-replay-record-stores-wrong-values.md)
- [T646: backups that were taken `--since` a link could not be restored once the link had moved](t646-since-a-link-cannot-be-restored.md)
- [T648: a restore that stalled among its rule groups paged for series whose recorders it had yet to load](t648-readers-before-recorders.md)
- [T649: a `keep` rule on the replica label drops the exemplars of the series that it keeps](t649-a-kept-half-loses-its-exemplars.md)
- [T650: a backup of one tenant had other tenants' rule groups](t650-others-rules-in-a-tenants-backup.md)
- [T652: a short local copy of a sealed block stops a partition's only replica, though the bucket's copy is good](t652-a-missing-copy-stops-a-lone-partition.md)
- [T750: a delta that got 400 counts after a merge](t750-a-refused-delta-counts-after-a-merge.md)
- [T843: a restore ended a series that nothing had renamed](t843-a-restore-ended-a-jobs-series.md)
- [T844: a restore copied misnamed series, and left the originals](t844-a-half-done-renaming.md)
- [T845: a restore merged the old series of a tenant of the same name](t845-a-restore-merged-old-series.md)
- [T945: `rules replay --record` stored partial values of a range over a metric that it was filling in](t945-a-replay-recorded-ranges-that-it-had-not-filled.md)
- [T1101: `rules replay --record --from 1h` doubled recorded sums of four hours ago](t1101-a-replay-doubled-the-past-before-from.md)
- [T1104: before `--from`, a replay recorded from `ALERTS` that were not stored](t1104-a-replay-recorded-unstored-alerts-before-from.md)
- [T1164: an export could not cut by a label that some series lack](t1164-an-export-could-not-cut-by-a-missing-label.md)
- [T1240: a damaged replica put off its repair though a good copy was back](t1240-a-repair-sleeps-though-a-good-copy-is-back.md)
- [T1303: a copy at another address replaces the heads of its stopped original](t1303-a-copy-replaces-a-stopped-originals-heads.md)
- [T1344: one team's dead rule stopped the migration from b60e70b for all](t1344-one-dead-rule-stopped-the-migration.md)
- [T1345: a restore dropped the warning of a retention rule](t1345-a-restore-dropped-a-retention-rules-warning.md)
- [T1421: a restore into an existing tenant dates its hosts' tags from now](t1421-a-restore-dates-host-tags-from-now.md)
- [T1422: a restore forgot that points had expired](t1422-a-restore-forgot-that-points-had-expired.md)
- [T1426: a restore through a node of 1a1dfa2e loaded nothing if a tenant had a warning](t1426-a-restore-stopped-at-an-older-node.md)
- [T1431: a second restore from the bucket took the first one's deletion for a team's](t1431-a-restore-repeated-its-own-deletion.md)
- [T1455: a restore waited for a role that its node lacked](t1455-a-restore-waited-for-a-role.md)
- [T1456: an export misses one of a pair's scrapes where two parts meet](t1456-an-export-misses-a-pairs-scrape-at-a-seam.md)
- [T1485: a program that redirected to a node got `backup`'s token](t1485-a-redirect-passed-for-a-member.md)
- [T1503: a scheme in upper case keeps a restore at the wrong role](t1503-an-upper-case-scheme-defeats-roles.md)
- [T1520: a replay does not end a series in its first window](t1520-a-replay-leaves-a-series-unended.md)
- [T1521: a restore does not end the backup's last recorded series](t1521-a-restore-leaves-records-unended.md)
- [T1522: a restore from the bucket brings back points that were deleted after a recovery](t1522-a-restore-brings-back-deleted-points-after-a-fork.md)
- [T1523: a restore from the bucket lacks the points of a forgotten resharding](t1523-a-restore-skips-a-forgotten-resharding.md)
- [T1524: a restore from the bucket applies an undone deletion to later points](t1524-an-undone-deletion-erases-later-points.md)
- [T1525: a restore from the bucket records a deleted metric again](t1525-a-restore-records-a-deleted-metric-again.md)
- [U101: answers were complete without the points that a bucket had not sealed](u101-a-restored-bucket-answered-as-complete.md)
- [U103: answers were complete after a lost block was given up](u103-answers-were-complete-without-a-block.md)
- [U200: a restore of ten times a node's room makes it refuse some live writes **(open)**](u200-a-very-large-restore-refuses-some-live-writes.md)
- [U312: an import that exited with 0 was short, or merged two series](u312-an-import-was-short-or-merged.md)
- [V300: replicas that all have a copy of the bucket seal into the copy **(open)**](v300-every-replica-with-a-copy-of-the-bucket.md)
- [V302: after the bucket loses a head, two leaders can mark a log that lacks nothing](v302-a-lost-head-can-mark-a-whole-log.md)
- [V950: a restore without the secrets' key removed `alertmanager_urls`](v950-a-restore-without-the-key-removed-alertmanagers.md)
- [Y1: an import stored one series' points under another's name](y1-reused-series-number.md)
- [Y2: an import dropped points whose series the log does not name, in silence](y2-unnamed-points.md)
- [Y3: an import passed over what it had copied into a tenant that was gone](y3-progress-of-another-tenant.md)
- [Y4: series that Prometheus moved to a block during an import were lost](y4-series-moved-during-import.md)
- [Y5: an import brought back deleted points, and dropped ones that were sent again](y5-deletions-in-the-log.md)
- [Y6: an import left out all that was beyond the retention, and exited with 0](y6-import-beyond-retention.md)
- [Y7: one frozen node hung an export](y7-export-hangs.md)

## Clocks

- [C9: a silence that was made after a step of all clocks muted nothing **(open)**](c9-a-silence-after-a-step-of-all-clocks.md)
- [C49: after a step, a silence was left pending if its client read the clock after sending the headers](c49-a-silence-whose-start-follows-its-headers.md)
- [K1: one node with a wrong clock dropped pages, ignored silences and deleted them](k1-pagers-by-a-wrong-clock.md)
- [K2: a node that was out of service for its clock answered 400 to good points](k2-good-points-rejected.md)
- [K3: a wrong clock without a majority against it stopped alerts for hours, or paged falsely](k3-no-majority-against-a-clock.md)
- [K4: a machine that was suspended paged for the senders that could not reach it](k4-suspended-machine.md)
- [K5: a step of the clock expired tokens at once](k5-step-expires-tokens.md)
- [K6: after all clocks were corrected, the only busy intake refused writes for nine minutes](k6-busy-intake-outvoted.md)
- [K7: one start with an old date made rules evaluate all the time since](k7-old-date-replays-rules.md)
- [K10: a node whose clock is slow, but not behind its logs, rejects good points](k10-slow-clock-alone.md)
- [K11: a rule group that was made under an old date caught up from that date](k11-group-made-under-an-old-date.md)
- [K12: lines without timestamps confirmed an old date, and were stored under it](k12-lines-without-timestamps.md)
- [K13: a wrong date that stayed for six hours deleted data, whatever the senders said](k13-wrong-date-for-six-hours.md)
- [K14: repeated leaps of under 15 minutes were all believed](k14-small-leaps-add-up.md)
- [K15: a wrong date deleted the history of a folder that had no record of the time](k15-no-record-of-the-time.md)
- [K16: a node with only the query role went by a wrong clock](k16-node-without-replicas.md)
- [K17: a query that named no time was answered by a wrong clock](k17-query-by-a-wrong-clock.md)
- [K18: a start with an old date revived expired tokens](k18-old-date-revives-tokens.md)
- [K19: a wrong date that no sender contradicts is believed in the end](k19-wrong-date-that-nobody-contradicts.md)
- [K20: a hold after a correction of the date lost its pages](k20-hold-after-a-correction.md)
- [K21: pagers stood still for ten minutes after a wrong date was set right](k21-pagers-wait-after-a-correction.md)
- [K22: one agent that shared an old date made the node reject all the others](k22-one-agent-vouches-for-an-old-date.md)
- [K23: rule groups and tokens were dated by a time that was in doubt](k23-dated-by-a-time-in-doubt.md)
- [K24: a query that named no time was answered by a time that was in doubt](k24-query-by-a-time-in-doubt.md)
- [K25: a deletion of rules was dated by a time that was in doubt](k25-deletion-dated-by-a-time-in-doubt.md)
- [K26: until an upgrade was finalized, a node with only the query role trusted a wrong clock](k26-own-clock-before-finalizing.md)
- [K27: in a large cluster, a storage node that led nothing stayed in doubt about the time](k27-a-follower-never-learns-the-time.md)
- [K28: a node that was restarted after a step of all clocks did not become ready](k28-restart-after-a-step-of-all-clocks.md)
- [K29: after a step of all clocks, a query that named no time missed the newest points](k29-short-answer-after-a-step.md)
- [K30: after a restart of the whole cluster, a point from the future got 503](k30-future-point-after-a-restart.md)
- [K31: many senders that stayed behind held their tenant's alerts for good](k31-many-late-senders-hold-for-good.md)
- [K32: a steady trickle of failed requests held a tenant's alerts for as long as it lasted](k32-a-run-of-failures-holds-for-good.md)
- [K33: a restart during the trial of a step made queries short again](k33-a-restart-forgets-points-of-a-step.md)
- [K371: a fast agent's batch can stop a relay, whose hosts then page](k371-a-fast-agent-heads-a-relays-queue.md)
- [K372: slow nodes reject a backlog that is spread over many of them](k372-a-backlog-over-many-slow-nodes.md)
- [K373: a source that comes back with a fast clock is called silent](k373-a-fast-source-is-called-silent.md)
- [K503: a late backlog vouched for a slow clock, and other senders lost points](k503-a-late-backlog-vouches-for-a-slow-clock.md)
- [K504: a neighbour that was five minutes fast stopped a relay for an hour](k504-a-fast-neighbour-stops-a-relay.md)
- [N15: when a wrong date was set back, resolved alerts paged again and expired silences muted](n15-date-set-back-in-the-pager.md)
- [S3: a node that started once with a wrong date deleted its history](s3-wrong-date-deletes-history.md)
- [T601: nodes without senders believe a wrong step of the clocks, outvote the node that has senders, and page](t601-idle-nodes-believe-a-wrong-step.md)
- [T602: with roles, two intakes that start with a wrong clock outvote all the storage nodes](t602-two-intakes-outvote-the-cluster.md)
- [T603: while a node's clock is slow, its pager resolves alerts with an `endsAt` before their `startsAt`](t603-a-slow-clock-ends-an-alert-before-it-began.md)
- [T604: after a small step back of the clock, a query lacks the line that was just acknowledged](t604-a-small-step-back-hides-new-points.md)
- [T1050: an intake without replicas trusts a date that is behind the logs](t1050-an-intake-without-replicas-trusts-an-old-date.md)
- [T1220: one slow node keeps two right ones out of service](t1220-one-slow-node-shuts-out-two-right-ones.md)
- [T1221: a fast agent that writes to two tenants stops its relay's queue](t1221-a-fast-agent-of-two-tenants-stops-a-relay.md)
- [T1222: after a true stop, one tenant's late exporter marks other tenants' queries](t1222-a-late-exporter-marks-other-tenants-queries.md)
- [T1223: one agent that shares a wrong clock confirms it for every tenant](t1223-one-agent-ends-the-trial-for-all-tenants.md)
- [U900: the first answers after a leap of the date are empty, and not marked](u900-the-first-answers-after-a-leap-are-empty.md)

## Tenants, strangers and overload

- [A41: 30,000 tenants do not recover from a minute without the load balancer **(open)**](a41-30000-tenants-do-not-recover-from-a.md)
- [A42: with too few cores a cluster stores almost nothing for minutes](a42-with-too-few-cores-a-cluster-stores.md)
- [A43: a query hung once for 60 s](a43-a-query-hung-once-for-60-s.md)
- [A44: a panic in applying the log stops every replica's node **(open)**](a44-a-panic-in-applying-the-log.md)
- [A45: some memory is in no budget **(open)**](a45-some-memory-is-in-no-budget.md)
- [A48: a node with a doubtful disk waits for an operator **(open)**](a48-a-node-with-a-doubtful-disk-waits.md)
- [A51: a token outlasts the token or sign-in that made it](a51-a-token-outlasts-the-token-or-signin.md)
- [A54: without an admin token a header passes limits, and `--insecure` is open to DNS rebinding](a54-without-an-admin-token-a-header-passes.md)
- [A55: one tenant can slow its neighbours **(open)**](a55-one-tenant-can-slow-its-neighbours.md)
- [A56: writes failed for over 10 s as a mute node came back to 512 partitions](a56-writes-failed-for-over-10-s-as.md)
- [A57: with deletions and power cuts on small nodes, queries take over 10 s **(open)**](a57-with-deletions-and-power-cuts-on-small.md)
- [A63: the UI can save a rule twice](a63-the-ui-can-save-a-rule-twice.md)
- [A64: four of six runs at a sixth of Harborlight did not finish **(open)**](a64-four-of-six-runs-at-a-sixth.md)
- [A67: some failures of fault tests have no known cause **(open)**](a67-some-failures-of-fault-tests-have-no.md)
- [A73: of two saves of a rule group or of receivers at one moment, one is lost](a73-of-two-saves-of-a-rule-group.md)
- [A76: a stored histogram makes Prometheus's arithmetic panic](a76-bucket-indexes-that-overflow.md)
- [C1: with TLS, a fleet that reconnected never got in again](c1-rush-of-handshakes.md)
- [C3: with TLS, a node at its budget of connections failed writes with no fault](c3-tls-not-in-keep-alive.md)
- [C4: senders that ignored `Retry-After` never caught up](c4-senders-that-ignore-retry-after.md)
- [C5: answers were marked incomplete when all nodes were slow **(open)**](c5-slow-replicas-taken-for-a-cut.md)
- [C6: a cluster that starts on very little processor time refuses writes for most of a minute **(open)**](c6-starved-start.md)
- [C7: a refusal was kept back from a sender that had already waited in the kernel](c7-kept-back-after-a-long-wait.md)
- [C53: dashboards are slow for some seconds while a node on the same cores catches up **(open)**](c53-dashboards-as-a-node-catches-up.md)
- [C57: `verify` took a rightful wait in a long run of restarts for a broken promise](c57-late-pages-in-a-long-upgrade.md)
- [C670: a replica that had been away could be paced for good](c670-paced-for-good.md)
- [C671: on a full node, most of a held tenant's groups never had an early pass](c671-early-passes-that-starved.md)
- [E100: a resharding rejects the running series of a sender whose clock is fast](e100-a-resharding-refuses-a-fast-senders-series.md)
- [E101: the automatic resharding of a tenant on full nodes shuts out its running series](e101-an-automatic-resharding-shuts-out-running-series.md)
- [E102: a neighbour's burst makes the cluster reshard a steady tenant, and shut out its running series](e102-a-neighbours-burst-reshards-and-shuts-out-a-steady-tenant.md)
- [E160: a Datadog service check and a gauge of one name share a series, with 2xx and no warning](e160-a-service-check-and-a-metric-share-a-series.md)
- [E161: two senders with the same times and values are refused if they share a request, and samples are lost](e161-a-mirror-in-one-request-is-refused.md)
- [E162: one restart behind two gateways loses half of a counter's samples for good, if its first point starts at its own time](e162-a-reset-point-locks-a-counter-for-good.md)
- [E163: a counter that restarts during an outage loses samples to `conflicting_senders` when its backlog comes out of order](e163-a-backlog-out-of-order-is-a-second-writer.md)
- [E164: a series budget that is not full rejects series that were told to try again](e164-a-budget-counts-a-retried-series-twice.md)
- [E165: once a tenant's table of host tags is full, a new Datadog host's flushes get 503 for good](e165-a-full-table-of-host-tags-refuses-flushes-for-good.md)
- [E166: a node that wakes from a pause gives a Datadog host its former tags again](e166-a-paused-node-brings-back-a-hosts-old-tags.md)
- [E167: while the bucket is down, some Datadog hosts cannot write their current samples](e167-datadog-flushes-need-the-bucket.md)
- [E168: while the bucket is down, alerts that name a Datadog host tag stop **(open)**](e168-alerts-by-host-tags-stop-without-the-bucket.md)
- [E169: half an emoji in one attribute loses every sample of a JavaScript process, until it restarts](e169-half-an-emoji-loses-a-whole-export.md)
- [E170: the 512 keys of host tags count for all time, so a host with two tags can lose both](e170-keys-of-host-tags-are-used-up-for-good.md)
- [E171: a Datadog Agent's change of tags ends a live series of another sender **(open)**](e171-an-agents-new-tag-ends-another-senders-series.md)
- [E172: a rule that keeps `env=prod` drops a new production host's backlog, with 202](e172-a-keep-rule-drops-a-new-hosts-backlog.md)
- [E256: refused writes still make tenants, until no tenant can make a series, even after a restart](e256-refused-writes-make-tenants-without-bound.md)
- [E257: groups that record one metric load ever more slowly, even with the labels that should cure that](e257-labelled-groups-of-one-metric-still-load-slowly.md)
- [E314: a restore forgets `token revoke-person`, so a revoked sign-in is an administrator's again](e314-a-restore-forgets-revoked-people.md)
- [E315: a drop rule on `_default` may name a host tag, and then drops the hosts that it should keep](e315-a-default-drop-rule-drops-tagged-hosts.md)
- [E370: a revoked person deletes series, and makes a token that lasts, at a node that was paused](e370-a-revoked-person-makes-a-lasting-token.md)
- [E371: a suspended token deletes series, and changes rules and settings, at a node that was paused](e371-a-suspended-token-deletes-series.md)
- [E375: a sender's metric name reaches the reader's terminal with its control characters](e375-a-senders-metric-name-reaches-the-terminal.md)
- [E378: an `admin` token that expires makes tokens that never do](e378-an-expiring-admin-token-makes-a-lasting-one.md)
- [E380: after a resharding, the counts of a tenant's series are up to twice too high](e380-a-resharding-inflates-the-counts-of-series.md)
- [E381: `revoke-person` ends the sign-ins, but leaves the tokens working, if the subject's case differs](e381-revoke-person-leaves-tokens-if-the-case-differs.md)
- [E382: a team can lift the limits and blocks that the administrator has set with `tidemark apply`](e382-a-team-lifts-what-the-administrator-applied.md)
- [E385: a sign-in outlasts `revoke-person` if the provider's clock is ahead](e385-a-sign-in-from-a-fast-provider-outlasts-its-revocation.md)
- [E386: a `write` token can turn off `rate` of any of its tenant's metrics, for years](e386-a-write-token-turns-off-rates-for-good.md)
- [E405: another client's access token signs in, if it has the standard's form](e405-another-clients-access-token-signs-in.md)
- [E406: `revoke-person` by email says that all is revoked, and revokes nothing](e406-revoking-a-person-by-email-does-nothing.md)
- [E408: a tenant over its rate stalls its neighbours on a shared gRPC connection](e408-a-refused-tenant-stalls-a-shared-grpc-channel.md)
- [E507: one honest sender is taken for two](e507-one-honest-sender-is-taken-for-two.md)
- [E508: two senders still mix in one series **(open)**](e508-two-senders-still-mix-in-one-series.md)
- [E514: dashboards miss 200 ms while a zone is dark **(open)**](e514-dashboards-miss-200-ms-while-a-zone-is.md)
- [E515: pages are minutes late with irregular senders **(open)**](e515-pages-are-minutes-late-with-irregular-senders.md)
- [E516: a flood of writes slows everybody's dashboards **(open)**](e516-a-flood-of-writes-slows-everybodys-dashboards.md)
- [E521: a token that was revoked since a backup can write again **(open)**](e521-a-token-that-was-revoked-since-a-backup.md)
- [E523: imported tokens outlast the token that imported them](e523-imported-tokens-outlast-the-token-that-imported-them.md)
- [E525: a date that is wrong from the founding expires samples **(open)**](e525-a-date-that-is-wrong-from-the-founding.md)
- [E526: a second cluster can be founded without a bucket **(open)**](e526-a-second-cluster-can-be-founded-without-a.md)
- [E527: a recovery takes the wrong side of a fork with equal terms](e527-a-recovery-takes-the-wrong-side-of-a.md)
- [E528: a new node must get the whole catalog in one call](e528-a-new-node-must-get-the-whole-catalog.md)
- [E530: a refused value may stand after a block is given up **(open)**](e530-a-refused-value-may-stand-after-a-block.md)
- [E533: a flood of connections holds all tenants' alerts **(open)**](e533-a-flood-of-connections-holds-all-tenants-alerts.md)
- [E534: a large Influx integer is rounded **(open)**](e534-a-large-influx-integer-is-rounded.md)
- [E536: an outage's backlog slows dashboards and writes **(open)**](e536-an-outages-backlog-slows-dashboards-and-writes.md)
- [E537: a restarted node takes up to 34 s to be ready **(open)**](e537-a-restarted-node-takes-up-to-34-s.md)
- [E538: leaders change 2.6 times a second in health **(open)**](e538-leaders-change-26-times-a-second-in-health.md)
- [E539: the benchmark cannot audit the largest tenant](e539-the-benchmark-cannot-audit-the-largest-tenant.md)
- [F1000: a convoy that was overdue before it had started crashed its node](f1000-an-overdue-convoy.md)
- [F1091: a drop rule that was copied from Prometheus dropped other series here](f1091-a-copied-drop-rule-drops-other-series.md)
- [F1120: a team could get past the administrator's limits **(open)**](f1120-a-team-passed-its-ceilings.md)
- [F1121: a replay missed an alert that keep_firing_for was holding](f1121-a-replay-missed-a-kept-alert.md)
- [F1122: a part of a settings file was ignored in silence](f1122-part-of-a-settings-file-was-ignored.md)
- [G100: a node that returns rejects new series of a tenant that has room, and lets a full one double](g100-a-returning-node-rejects-series-of-an-empty-tenant.md)
- [G101: a node that wakes from a pause names series, and drops exemplars, by settings that have been changed](g101-a-woken-node-writes-by-old-settings.md)
- [G103: a request that is retried across a change of naming is stored twice **(open)**](g103-a-retry-across-a-change-of-naming-counts-twice.md)
- [G104: a change of naming has running series rejected by a limit that they fit in](g104-a-change-of-naming-rejects-running-series.md)
- [G141: an import shuts out the tenant's live writes](g141-an-import-shuts-out-live-writes.md)
- [G143: two delta histograms that differ count once, wherever one of their numbers is equal](g143-delta-histograms-that-differ-count-once.md)
- [G144: two processes with the same resource mix in one series for good, with 200 and no warning](g144-two-processes-with-one-resource-mix-unnoticed.md)
- [G145: after an outage, a backlog's ended pods fill a series budget, and both the backlog and the running pods are rejected](g145-a-backlog-of-ended-pods-fills-a-budget.md)
- [G220: two writers with the same timestamps took turns in their series](g220-two-writers-on-one-clock-mixed.md)
- [G221: at a limit, one stray sample had a running series' sender refused](g221-a-stray-sample-shut-out-a-running-series.md)
- [G222: rules saw half the rate of a sender that outlived a canary](g222-a-rule-saw-half-the-rate-of-a-survivor.md)
- [G223: an indented Influx line with a bad byte was stored under another tag value](g223-an-indented-influx-line-got-another-tag.md)
- [G224: a resharding mixes two writers that had been told apart](g224-a-resharding-mixes-two-writers-again.md)
- [G225: an expired token still changed settings if its chunked body was not ended](g225-an-unended-body-escapes-the-second-check.md)
- [G226: one sample that was stored apart had a tenant's export retry without end](g226-one-stray-sample-stopped-an-export.md)
- [G228: before the upgrade was finalized, one stray sample cost the running sender five minutes](g228-before-finalizing-a-stray-sample-cost-five-minutes.md)
- [G340: one sender whose start time wobbled was taken for dozens of writers](g340-a-wobbling-start-made-many-writers.md)
- [G342: a delta histogram counted twice if it was stored at both cluster versions](g342-a-retry-across-finalizing-doubled-a-delta-histogram.md)
- [G346: in a graceful restart, the ending process gets its counter back, and the alert on its rate pages **(open)**](g346-a-graceful-restart-gives-a-counter-back-to-the-ending-process.md)
- [G347: with a drop rule, a Datadog flush that reports other hosts was refused for each in turn](g347-a-flush-with-other-hosts-waits-for-each-in-turn.md)
- [G348: an Influx line after a comment with an open quote was stored with another tag](g348-an-influx-line-after-a-comment-gets-another-tag.md)
- [G351: a deletion by a host tag beyond the first 512 took other series than its preview](g351-a-deletion-by-an-unlisted-host-tag-takes-other-series.md)
- [G360: the gauges of seven or more processes that started together mixed again](g360-many-processes-passed-for-one-that-wobbles.md)
- [G361: after a change of naming, one repeated old line made a sender's gauges count twice](g361-a-repeated-line-made-requests-retries.md)
- [G362: once buckets were a label, a second bucket's older samples were refused, or blanked the first's history](g362-another-buckets-history-passed-for-a-retry.md)
- [G363: processes that differ only in their starts mix for their first two minutes **(open)**](g363-young-processes-mixed-for-two-minutes.md)
- [G364: a keep rule dropped a new host's samples that another Agent reported](g364-a-keep-rule-drops-a-host-that-another-agent-reports.md)
- [G374: a restored token outlasts the credential that confirmed it](g374-a-confirmed-token-outlasts-who-confirmed-it.md)
- [G410: a slow count of dropped series has others rejected](g410-a-slow-count-of-dropped-series-rejects-others.md)
- [G431: a resharding mixes two writers again if their node has yet to hear of them **(open)**](g431-a-move-before-the-note-mixes-two-writers.md)
- [G440: a followed cluster's tokens outlast the token that ran `follow` **(open)**](g440-a-followed-clusters-tokens-outlast-who-ran-follow.md)
- [K9: a stranger at the peer port kept members from connecting](k9-costly-key-exchange.md)
- [N1: a Rocket.Chat receiver's templates ran in the node](n1-rocket-chat-templates.md)
- [N2: an Opsgenie team's name was run as a template in the node](n2-opsgenie-expands-twice.md)
- [N3: a receiver's odd URL crashed the node that survived an outage](n3-error-that-is-not-text.md)
- [N7: forty seconds after a start, a backlog shut the window for writes](n7-window-shuts-after-a-start.md)
- [N8: after a start, the largest tenant's queries were paced for time that they never had](n8-paced-for-time-never-had.md)
- [N9: a large tenant that returned at its old rate was refused for minutes](n9-returning-tenant-paced.md)
- [N23: a read does not wait for a replica whose cut has just ended](n23-a-mended-cut-is-not-waited-for.md)
- [Q2: one query for each core stopped every tenant's rules for 45 minutes](q2-planning-at-every-level.md)
- [Q11: reading a series that was written out of order stopped all of a node's queries](q11-sorting-cannot-pause.md)
- [S1: one tenant's long labels ran every leader out of memory](s1-long-labels-in-blocks.md)
- [S11: one dense series took a snapshot past the node's memory](s11-dense-series.md)
- [T122: a signing key that the OpenID provider has withdrawn still makes administrators](t122-a-withdrawn-key-stays-valid.md)
- [T162: a matcher on `original___tenant_id__` gave the opposite answer](t162-a-matcher-on-the-original-tenant.md)
- [T290: one host's burst takes a follower far over its memory](t290-a-burst-overfills-a-follower.md)
- [T292: when all disks are slow, leaders keep deposing themselves](t292-slow-disks-depose-their-leaders.md)
- [T294: a burst that was stopped grows on with its next points, and shuts out every neighbour](t294-a-bursts-next-points-shut-out-neighbours.md)
- [T295: 11,000 tenants on one core do not recover from a minute without the load balancer **(open)**](t295-no-recovery-after-a-minutes-outage.md)
- [T340: two small writes of one tenant crash a majority of the nodes](t340-two-small-writes-crash-most-nodes.md)
- [T347: streamed remote reads of native histograms keep their cores for minutes, so other tenants' queries fail and their rules stand still](t347-a-remote-read-takes-every-core.md)
- [T349: the usual latency panel takes 75 times as long from delta histograms, such as Datadog's distributions](t349-delta-histograms-take-the-slowest-path.md)
- [T350: two writes of one tenant keep the nodes' cores busy long after their answers, and other tenants' watermarks stop](t350-reading-back-deltas-burns-the-cores.md)
- [T371: a second dropped burst frees no room, and lifting a drop rule leaves a team at twice `max_series`](t371-drop-rules-and-max-series.md)
- [T372: a team's limit vanishes, or becomes the administrator's](t372-a-teams-limit-vanishes.md)
- [T373: a token that the provider issued to another client signs in](t373-another-clients-token-signs-in.md)
- [T376: one team's external labels take every node to twice `--memory` after a restart, and no tenant can create a series](t376-external-labels-burst-every-replica.md)
- [T378: a read of several tenants dropped the warning that points are late](t378-several-tenants-lose-their-warnings.md)
- [T405: two replicas that each meet one bad page both give up their whole shard, and the partition stops](t405-two-bad-pages-stop-a-partition.md)
- [T600: a later tenant of a name reads the deleted tenant's points, while a partition has no majority](t600-a-later-tenant-reads-the-deleted-ones-points.md)
- [T606: refusals at InfluxDB 1's `/write` tell the tenant the nodes' ids](t606-influxdb-1-names-the-nodes.md)
- [T641: restored or imported history takes the room of live series](t641-restored-history-shuts-out-live-series.md)
- [T760: a burst overfills a follower that was away](t760-a-burst-overfills-a-follower-that-was-away.md)
- [T880: while the bucket is down, one old point holds its tenant's alerts on live points](t880-one-old-point-holds-every-alert.md)
- [T881: a restore over a lost block stalled, and did not say why](t881-a-restore-hangs-on-a-lost-block.md)
- [T1070: a blocked query also blocks one whose strings differ by spaces](t1070-a-block-ignores-spaces-in-strings.md)
- [T1200: a query holds a core in the check for blocks](t1200-a-query-holds-a-core-in-the-block-check.md)
- [T1201: a tenant's queries wait because a neighbour is at its limit](t1201-a-tenant-waits-for-a-neighbours-queue.md)
- [T1202: an apostrophe in a comment makes a block depend on spaces](t1202-an-apostrophe-in-a-comment-lifts-a-block.md)
- [T1204: a repeated `PUT` makes a team's limits the administrator's](t1204-a-repeated-put-gives-the-teams-limits-away.md)
- [T1390: a second `token import` brought back revoked tokens](t1390-an-import-revived-a-revoked-token.md)
- [T1420: a drop rule that stood for seconds had old series refused for good](t1420-a-lifted-drop-rule-loses-old-series.md)
- [T1424: a host's renamed series took the room of rules](t1424-renamed-series-took-the-room-of-rules.md)
- [T1470: a closed connection kept its turn at TLS handshakes](t1470-a-closed-connection-kept-its-turn.md)
- [U800: while most of a partition's disks were full, those nodes' memory grew without bound](u800-full-disks-filled-memory.md)
- [V900: resting connections all woke at once, and took a node over its memory](v900-resting-connections-all-woke-at-once.md)
- [W1001: each stalled gRPC stream kept the memory of a window](w1001-a-stalled-stream-keeps-a-window.md)
- [W1300: while an intake held all tenants, partitions ended a period every second](w1300-a-period-for-every-second-of-an-overload.md)
- [W2051: on a full node, some groups never had an early pass](w2051-groups-that-were-put-off-for-good.md)
- [W2200: many deletions filled memory with heads that asked for no snapshot](w2200-deletions-left-heads-that-no-snapshot-freed.md)
- [X1: three writes took every replica over its memory](x1-labels-counted-too-low.md)
- [X4: a stranger who loaded the UI's script froze every watermark](x4-compressing-for-strangers.md)
- [X5: a tenant's writes of 111 bytes froze every watermark](x5-decoding-without-a-bound.md)
- [X6: a flood of TLS handshakes holds every tenant's missing-data alerts **(open)**](x6-handshake-flood-holds-all.md)
- [X7: one OTLP request of 16 kB took a node over its memory](x7-otlp-attributes-as-text.md)
- [X8: writes of 217 bytes each held 3 MB that nothing counted](x8-dropped-series-keep-memory.md)
- [X9: a stalled upload kept a buffer of 32 MiB, and was charged 16 KiB](x9-stalled-upload-buffer.md)
- [X10: the bodies of unfinished deletions were not charged](x10-deletion-forms.md)
- [X11: nodes went on sending to a peer that had only a withdrawn secret](x11-withdrawn-secret.md)
- [X13: a web page could administer a node without credentials](x13-dns-rebinding.md)
- [X16: a sender that was stuck in another tenant's flood of handshakes was paged for](x16-unseen-tenant-behind-a-flood.md)
- [X17: a sender that was throttled together with a stranger was paged for](x17-throttled-with-a-stranger.md)
- [X18: an agent's ping was refused under another name](x18-ping-under-another-name.md)
- [X19: work that crashed one node crashed the next, and the next start](x19-a-crash-repeats-itself.md)
- [X20: a deleted tenant's young alerts still fired for six hours if Alertmanager's clock was behind](x20-a-resolution-from-a-clock-far-ahead.md)
- [X21: an agent's CREATE DATABASE by GET was refused under another name](x21-create-database-under-another-name.md)
- [X22: a pager could be given a time zone that only some nodes know](x22-a-zone-that-only-some-nodes-know.md)
- [X23: a group's first rule was set aside for a later rule's crash](x23-first-rule-blamed-for-the-batch.md)
- [X24: a recording rule that crashed made its readers page](x24-crashed-recording-rule-pages.md)
- [X25: a healthy rule could lose its windows for a crash that was not its own](x25-a-bystander-loses-its-windows.md)
- [X26: a panic that was recovered from could keep a lock for good](x26-a-panic-keeps-a-lock.md)
- [X27: a stranger's short bursts of handshakes held every tenant](x27-a-burst-holds-every-tenant.md)
- [X28: a panic in a listing or a search kept the index's lock](x28-an-index-listing-keeps-its-lock.md)
- [X29: a rule that crashed another node in its scan was never set aside](x29-another-nodes-rule-crashes-again.md)
- [X30: a rule whose scan panicked stopped its whole group](x30-a-panic-in-a-scan-stopped-its-group.md)
- [X31: a scan that every replica had set aside stopped its rule's group](x31-a-scan-that-is-set-aside-stops-its-group.md)
- [X32: a panic before the reading still stopped a rule's group](x32-a-panic-before-the-reading.md)
- [X33: handshakes from ever new addresses shut out one that came again](x33-new-addresses-shut-out-an-old-one.md)
- [X34: a round of handshakes that ends early puts a flood before a sender](x34-a-round-that-ends-early-buries-a-sender.md)

## Queries, the UI and the commands

- [A2: current points get 400 while most nodes' clocks are slow **(open)**](a2-current-points-get-400-while-most-nodes.md)
- [A3: in its first second a node acknowledges points that have expired](a3-in-its-first-second-a-node-acknowledges.md)
- [A5: invalid exemplars, strings and service checks get 2xx and are dropped **(open)**](a5-invalid-exemplars-strings-and-service-checks-get.md)
- [A7: with name translation, two spellings in separate requests become one series](a7-with-name-translation-two-spellings-in-separate.md)
- [A8: deltas count twice if a Collector batches an export with its own retry **(open)**](a8-deltas-count-twice-if-a-collector-batches.md)
- [A9: a retried Influx line without a timestamp is stored twice **(open)**](a9-a-retried-influx-line-without-a-timestamp.md)
- [A10: tenants from before 0.3.0 mix scopes and Influx buckets in one series](a10-tenants-from-before-030-mix-scopes-and.md)
- [A11: the warning of rejected series is missing at a node that is behind, and in remote read](a11-the-warning-of-rejected-series-is-missing.md)
- [A12: uneven or late halves of a pair are mixed in one answer](a12-uneven-or-late-halves-of-a-pair.md)
- [A15: queries over seven days are estimates, and yet say that they are complete **(open)**](a15-queries-over-seven-days-are-estimates-and.md)
- [A16: a lone node that was told to join another cluster served its own data for a moment](a16-a-lone-node-that-is-told-to.md)
- [A62: limits are exceeded at a change of quota owner, by rules and by resharding **(open)**](a62-limits-are-exceeded-at-a-change-of.md)
- [A69: 13 second values in an upgrade were not traced](a69-13-second-values-in-an-upgrade-were.md)
- [A72: points that expire just after a retention was raised stay in a cached panel](a72-points-that-expire-just-after-a-retention.md)
- [A74: an expired token or a small node's 413 makes senders drop points](a74-an-expired-token-or-a-small-nodes.md)
- [E130: a healthy pair's `rate` is above both servers' as a series begins or ends](e130-a-healthy-pair-mixes-halves-as-a-series-begins-or-ends.md)
- [E131: after a target's outage, a pair's `increase` reads a sample from before its range](e131-a-pairs-rate-reaches-before-its-range-after-an-outage.md)
- [E132: a healthy pair counts a series that comes and goes higher than either server](e132-a-healthy-pair-counts-more-than-either-server.md)
- [E133: a graph adds up series that `label_replace` made alike, where PromQL and the same query without the cache fail](e133-a-large-panel-answers-where-promql-fails.md)
- [E134: after a resharding, a healthy pair counts a changed label twice, and its graph is not its instant query](e134-a-resharded-pair-counts-a-changed-label-twice.md)
- [E135: in a tenant of many partitions, a pair's answer changes with the nodes that happen to serve it](e135-a-pairs-answer-depends-on-the-nodes-that-are-asked.md)
- [E136: after a lost block is given up, a refreshed panel lacks its samples and says that it is complete](e136-a-refresh-calls-an-answer-complete-after-a-lost-block.md)
- [E137: a pair shows a series for five minutes after both servers have ended it, and pages](e137-a-pair-shows-an-ended-series-for-five-minutes.md)
- [E138: a slow pair's graph has another value than its instant query](e138-a-slow-pairs-graph-is-not-its-instant-query.md)
- [E139: if a pair's servers are reloaded a minute apart with a changed label, sums double for that long **(open)**](e139-reloads-a-minute-apart-double-a-pairs-sums.md)
- [E282: while a tenant is held, one replica's later delay pages for a pair's old, whole samples](e282-a-held-pair-pages-on-a-mix-of-its-replicas.md)
- [E372: usage is too low, and says that it is complete, while a node is away](e372-usage-is-short-and-complete-while-a-node-is-away.md)
- [E373: a recording rule that is saved during a rejection hides it **(open)**](e373-a-newer-recording-rule-hides-a-rejection.md)
- [E430: after a lost block is given up, hosts have their former tags in answers that are complete](e430-a-lost-change-of-host-tags-is-unmarked.md)
- [E433: a remote read that a retention rule has cut short has no warning](e433-remote-read-hides-a-retention-rules-cut.md)
- [E435: one long query takes a healthy bucket for dead, and so do all other tenants' queries](e435-a-long-query-takes-a-busy-link-for-an-outage.md)
- [E437: a restore turns the marked answers over a lost block into short ones that are complete](e437-a-restore-drops-the-mark-of-a-lost-block.md)
- [E438: one paused node briefly marks reads that name a tenant without samples](e438-one-failed-node-marks-reads-that-name-a-new-tenant.md)
- [E503: a cluster that is restored from a backup calls its answers complete for the time since](e503-a-restored-cluster-is-short-and-complete.md)
- [E520: a pair's answer can mix its replicas **(open)**](e520-a-pairs-answer-can-mix-its-replicas.md)
- [E532: groups that read ahead into each other record other values **(open)**](e532-groups-that-read-ahead-into-each-other-record.md)
- [E600: a single figure on a long dashboard is old](e600-a-single-figure-on-a-long-dashboard-is.md)
- [E601: a long dashboard stays green while it is stale](e601-a-long-dashboard-stays-green-while-it-is.md)
- [E602: a dashboard's mark goes before its old value](e602-a-dashboards-mark-goes-before-its-old-value.md)
- [E603: an edit during a save is lost](e603-an-edit-during-a-save-is-lost.md)
- [E604: a number that the form cannot read is deleted or misread](e604-a-number-that-the-form-cannot-read-is.md)
- [E605: a host that is retired in the UI pages all the same](e605-a-host-that-is-retired-in-the-ui.md)
- [E606: the alerts page hides Tidemark's own notices](e606-the-alerts-page-hides-tidemarks-own-notices.md)
- [E607: a budget's preview ignores its exceptions](e607-a-budgets-preview-ignores-its-exceptions.md)
- [E608: a budget with a matcher for its label limits nothing](e608-a-budget-with-a-matcher-for-its-label.md)
- [E609: a budget stops being enforced without a question](e609-a-budget-stops-being-enforced-without-a-question.md)
- [E610: typed text is lost without a question](e610-typed-text-is-lost-without-a-question.md)
- [E611: a receiver that cannot be reached looks healthy](e611-a-receiver-that-cannot-be-reached-looks-healthy.md)
- [E612: a dashboard with a fixed end keeps its error](e612-a-dashboard-with-a-fixed-end-keeps-its.md)
- [E613: an import of a dashboard leaves things out unsaid](e613-an-import-of-a-dashboard-leaves-things-out.md)
- [E614: a runbook's link is cut short](e614-a-runbooks-link-is-cut-short.md)
- [E615: six smaller faults of the UI](e615-smaller-faults-of-the-ui.md)
- [F1100: a retention rule made panels with a regular expression panic](f1100-a-retention-rule-makes-panels-panic.md)
- [G140: once a pair's series is continued at a longer interval, ranges stop at the handover, and alerts on them never page](g140-a-rule-moved-from-a-pair-hides-its-new-samples.md)
- [G227: `diff` reported a difference right after an `apply` by a token of another rank](g227-diff-differed-after-an-apply-of-another-rank.md)
- [G244: a second restore into a cluster is not marked, though the command says so](g244-a-second-restore-is-not-marked.md)
- [G245: the standby of a restored cluster drops the mark of its gap](g245-a-standby-drops-a-restores-mark.md)
- [G246: a restore's mark begins after the backup's watermark](g246-a-restores-mark-begins-too-late.md)
- [G247: a tenant that is newer than the backup loses all, unmarked](g247-a-tenant-newer-than-the-backup-is-not-marked.md)
- [G430: a pair had no rate over two intervals just after a takeover, if its clocks differed](g430-a-short-rate-was-missing-at-a-takeover.md)
- [P4: resharding a full tenant locked its healthy series out](p4-resharding-locks-series-out.md)
- [Q3: after a resharding, rules that had worked failed for as long as their windows](q3-rules-fail-after-resharding.md)
- [Q4: a pair paged when only its preferred half lost a target](q4-pair-pages-for-one-half.md)
- [Q5: a pair hid acknowledged points that were not the same scrape](q5-pair-hides-points.md)
- [Q6: a pair had no `rate` for up to 20 s when its preferred half died](q6-pair-has-no-rate.md)
- [Q7: a rolling restart of a pair could look like a counter's reset](q7-pair-looks-like-a-reset.md)
- [Q8: a pair's answer depended on the range that was read, and on resharding](q8-pair-depends-on-the-range.md)
- [Q9: a pair that scraped every five minutes counted twice](q9-slow-pair-counts-twice.md)
- [Q10: one sender was taken for a pair if its own series had the replica label](q10-one-sender-taken-for-a-pair.md)
- [Q12: a restore gave a resharded tenant's pairs a counter's reset](q12-restore-resets-a-pair.md)
- [Q13: an export of deltas counted twice if its retry came in the same request](q13-retry-in-one-batch.md)
- [Q14: with four senders of a series, a graph disagreed with its steps](q14-four-senders.md)
- [Q15: a restore lost the points of a pair's other half](q15-restore-drops-a-half.md)
- [Q16: two lines that were cut short could cost a third, and store the inside of its string](q16-backslash-after-an-unclosed-quote.md)
- [Q17: a preferred half that often missed a scrape made a pair count too many](q17-flaky-half-counts-extra.md)
- [Q18: making long ranges exact refused dashboards that had been answered](q18-long-dashboards-were-refused.md)
- [Q19: with three senders or more, a series had a gap that one of them did not have](q19-a-gap-among-three-senders.md)
- [Q20: curly quotes or brackets around a matcher made a silence mute every alert](q20-quotes-around-a-matcher.md)
- [Q21: an answer did not say that it had hidden one target's `up` of 0 behind another's 1](q21-a-hidden-failure-was-not-told.md)
- [Q22: a pair with an interval of over ten minutes paged when only one half lost the target](q22-a-slow-pair-pages-for-one-half.md)
- [Q23: a slow pair did not page for a scrape that both halves failed](q23-a-slow-pair-misses-a-page.md)
- [Q24: a slow pair's failures were judged by the wrong half's interval](q24-a-slow-half-starts-with-a-failure.md)
- [Q25: an invisible character or a stray quotation mark in a value made a silence mute every alert](q25-an-invisible-character-in-a-matcher.md)
- [Q26: halves with different intervals paged when only the faster one lost the target](q26-halves-with-different-intervals.md)
- [Q27: a half that had missed scrapes was taken for a slower one, which delayed pages](q27-a-flaky-half-was-taken-for-a-slow-one.md)
- [Q28: series that had ended up to an hour before made a query of pairs exceed its memory](q28-ended-series-took-a-pair-querys-memory.md)
- [Q29: one short gap of a slow half made a false page last for several of its scrapes](q29-a-change-of-rhythm-was-taken-for-missed-scrapes.md)
- [Q30: a burst of series that had left memory still made a query of pairs exceed its memory](q30-a-burst-on-disk-refused-a-query-of-pairs.md)
- [S15: an estimate did not say so to anyone who read it](s15-estimate-does-not-say-so.md)
- [T102: a resource whose attributes were all promoted had no `target_info`](t102-no-target-info.md)
- [T103: some translated names and values were not Prometheus's](t103-names-that-differ-from-prometheuss.md)
- [T104: The tags in a Datadog Agent's configuration get 202 and are discarded, so selectors on them match nothing](t104-datadog-host-tags-are-discarded.md)
- [T161: an alert on one half of a pair fires falsely, while its replay says that it would not](t161-replay-reads-halves.md)
- [T201: when a label changed, a healthy pair showed the old series beside the new](t201-a-pair-shows-both-labels.md)
- [T263: for ten seconds after a link is mended, one paused node marks every answer](t263-a-mended-link-is-not-used.md)
- [T341: an attribute called `instance` put all of a service's processes into one series](t341-an-attribute-called-instance.md)
- [T344: with `anchored` or `smoothed`, deltas counted several times](t344-anchored-deltas-count-several-times.md)
- [T345: with `anchored` or `smoothed`, a pair's rate lacked one interval](t345-an-anchored-rate-of-a-pair-is-short.md)
- [T370: without a majority, a read of several tenants waits for each in turn, and takes 46 seconds](t370-several-tenants-wait-in-turn.md)
- [T491: an OTLP histogram without its last bucket was refused for good](t491-a-histogram-without-its-last-bucket.md)
- [T500: Enter adds a completion to a query instead of running it](t500-enter-spoils-a-query.md)
- [T501: a refused deletion of a dashboard offers to overwrite it](t501-delete-offers-to-replace.md)
- [T502: a mistake in a dashboard's JSON loses the edit or the draft](t502-a-mistake-in-json-loses-a-draft.md)
- [T503: typing a time applies each keystroke](t503-typing-a-time-applies-each-keystroke.md)
- [T504: a table becomes another panel on a dashboard](t504-a-table-becomes-another-panel-on-a.md)
- [T505: a variable without a name repeats a row](t505-a-variable-without-a-name-repeats-a.md)
- [T506: `label_values` with a space is taken as a list](t506-labelvalues-with-a-space-is-taken-as.md)
- [T507: a graph from a paused node looks current](t507-a-frozen-graph-looks-current.md)
- [T508: the banner of an outage outlasts it](t508-the-banner-of-an-outage-outlasts-it.md)
- [T510: the rule editor saves a rule without its severity](t510-a-rule-loses-its-severity.md)
- [T511: a rule tried on 14 days fires less often than on one hour](t511-a-longer-trial-finds-fewer-firings.md)
- [T512: a second rule in the group `.` erases the first](t512-a-group-named-dot.md)
- [T513: Back after a deletion opens the next rule](t513-back-opens-another-rule.md)
- [T514: the UI names wrong causes for a wait](t514-the-ui-names-wrong-causes-for-a.md)
- [T515: the history misreads names and dates](t515-the-history-misreads-names-and-dates.md)
- [T516: a limit that is typed in Settings is lost](t516-a-limit-that-is-typed-in-settings.md)
- [T517: the rule `up[5m]` is stored, and always fails](t517-a-rule-that-can-never-run.md)
- [T518: lesser faults of the UI](t518-lesser-faults-of-the-ui.md)
- [T607: a graph of `quantile_over_time` gives zeros another sign than an instant query, or Prometheus](t607-a-quantile-of-zeros-has-the-other-sign.md)
- [T622: a pair shows one half's failed scrape beside the other's `up` of 1, and pages as neither would](t622-a-failed-scrapes-report-beside-up-1.md)
- [T626: `increase` over a subquery of `sum_over_time` of deltas is 0, with no error](t626-increase-of-summed-deltas-is-zero.md)
- [T627: with promoted attributes, the workers of one instance share a series](t627-workers-of-one-instance-share-a-series.md)
- [T628: after a change of `scrape_interval`, a healthy pair's windows have points of both halves](t628-a-healthy-pair-counts-twice-near-a-new-interval.md)
- [T730: without witnesses, a pair still shows both series when a label changes **(open)**](t730-a-change-of-label-without-witnesses.md)
- [T732: a tenant from before 0.4.0 keeps the OTLP labels that merge processes](t732-older-tenants-keep-their-otlp-labels.md)
- [T823: with `honor_labels`, a pair showed both series when a label changed](t823-honored-labels-have-no-witness.md)
- [T824: a half that had just died hid a series of the other](t824-a-dead-half-hides-the-others-series.md)
- [T825: finalizing renamed OTLP series, and range functions then paged](t825-finalizing-paged-for-renamed-series.md)
- [T826: finalizing shut out a tenant at 60% of its `max_series`](t826-finalizing-shut-out-a-tenant.md)
- [T828: a retry, another node or a restart at finalizing doubled a sum](t828-a-retry-across-finalizing-doubled-a-sum.md)
- [T829: an anchored range took a half that lacked its anchor](t829-an-anchored-range-takes-the-half-with-a-gap.md)
- [T830: a replica label made a panel of changing series 11 times slower](t830-a-replica-label-slows-panels.md)
- [T831: finalizing refused a series at the limit on labels](t831-finalizing-refused-a-series-at-the-label-limit.md)
- [T832: a burst falls between two anchored windows at a takeover](t832-a-burst-falls-between-anchored-windows.md)
- [T833: while releases are mixed, a matcher on the replica label selects only some of its series](t833-a-mixed-cluster-answers-for-some-of-a-half.md)
- [T923: one odd series in Datadog's JSON lost the whole request](t923-one-odd-series-loses-its-request.md)
- [T924: `changes` counted a native histogram's empty buckets](t924-changes-counted-empty-buckets.md)
- [T925: a stale marker does not give way to a later value](t925-a-stale-marker-stays.md)
- [T926: a Datadog rate's interval was cut to whole seconds](t926-a-rates-interval-is-cut.md)
- [T927: the shipped relay miscounts sampled and fractional counters, and relative gauges](t927-the-relay-miscounts.md)
- [T944: once a retention is lengthened, answers over the points that it deleted no longer warn](t944-a-longer-retention-ends-the-warning.md)
- [T1040: a `keep` rule on `__meta_tenant_id` dropped every write](t1040-a-keep-rule-on-mimirs-tenant-label.md)
- [T1041: the order of an OTLP map's keys split a series](t1041-the-order-of-a-maps-keys.md)
- [T1122: an `==` or `!=` anywhere in a query changed its native histograms](t1122-an-equality-changed-other-histograms.md)
- [T1162: a change of naming did not end a parted sender's series](t1162-a-renaming-left-a-parted-series.md)
- [T1180: two Collectors of different versions doubled a rate](t1180-two-collector-versions-doubled-a-rate.md)
- [T1181: a mirrored Influx bucket was stored twice behind a balancer](t1181-a-mirrored-bucket-was-stored-twice.md)
- [T1182: a draining process doubled a sum, and paged](t1182-a-draining-process-doubled-a-sum.md)
- [T1183: a request that could never fit held other senders' alerts](t1183-a-request-that-never-fits-held-alerts.md)
- [T1184: a change of a Datadog host's tags doubled its sums](t1184-a-change-of-host-tags-doubled-sums.md)
- [T1185: a Datadog count that was retried across an announcement counted twice](t1185-a-count-retried-across-an-announcement.md)
- [T1186: the sender's label took a valid series over its limit](t1186-the-senders-label-broke-a-limit.md)
- [T1187: a sender without a scope took its neighbour's version](t1187-a-missing-scope-inherited-a-version.md)
- [T1188: a host's joined tags got all of its points rejected](t1188-joined-host-tags-rejected-points.md)
- [T1189: another program's announcement wiped a host's tags](t1189-another-announcement-wiped-host-tags.md)
- [T1323: a Datadog host's tag merges two of its series](t1323-host-tags-merge-two-series.md)
- [T1346: a Datadog Agent's first write overwrote an acknowledged lateness](t1346-an-agents-first-write-overwrote-a-setting.md)
- [T1423: a change of a host's tags that met a limit doubled part of a sum](t1423-a-second-change-of-tags-doubled-a-sum.md)
- [T1425: a request of middling oversize still got 503 without end](t1425-an-oversize-request-still-held-alerts.md)
- [T1427: the batched retry of a process without `host.name` counted twice](t1427-a-pid-with-a-host-id-counted-twice.md)
- [T1480: the end of an Agent's `expected_tags_duration` doubled a sum](t1480-the-end-of-expected-tags-doubled-a-sum.md)
- [T1481: a ratio of one Datadog host's series never paged](t1481-a-ratio-of-one-host-never-paged.md)
- [T1482: a list of a host's keys pushed its tags out](t1482-a-list-of-keys-pushed-tags-out.md)
- [T1483: `info` over a comparison read the wrong time](t1483-info-over-a-comparison-read-the-wrong-time.md)
- [T1484: two series of equal histograms differ](t1484-two-equal-histogram-series-differ.md)
- [U2: picking another tenant during a Save overwrote that tenant's rules or pager](u2-save-overwrites-another-tenant.md)
- [U3: one valid rule made the tenant's list of rules invalid YAML](u3-rules-listed-as-invalid-yaml.md)
- [U4: `silence add` read a list of matchers as one, and could mute every alert](u4-silence-mutes-everything.md)
- [U5: the rule editor changed what was not edited](u5-rule-editor-changes-more.md)
- [U7: the Receivers page hid its errors, and kept showing the old health](u7-receivers-page-hides-errors.md)
- [U9: a number panel showed an old value, in green, when the present one was infinite](u9-number-shows-an-old-value.md)
- [U11: deleting from a tenant that never existed reported success](u11-deleting-from-no-tenant.md)
- [U12: Back, or the tenant picker, discarded a dashboard's draft without asking](u12-draft-discarded-unasked.md)
- [U13: the UI and `silence add` still misread some matchers as one that mutes every alert](u13-silence-form-misreads.md)
- [U14: a stray brace or curly quotes made a silence mute every alert](u14-stray-brace-in-a-silence.md)
- [U300: two different metrics became one series under default settings](u300-two-names-of-one-series.md)
- [U301: two equal Datadog counts of one second counted once, and nobody was told](u301-equal-datadog-counts-gave-no-warning.md)
- [U310: a restart was taken for a second writer](u310-a-restart-was-taken-for-a-second-writer.md)
- [U311: a Datadog host's series outlived its tags](u311-series-outlived-their-hosts-tags.md)
- [U400: a host whose series are stored with its tags keeps the faults of that](u400-tags-that-are-stored-in-series.md)
- [U401: a matcher missed a Datadog tag that has several values](u401-a-tag-with-several-values.md)
- [U402: two releases of Datadog's Agent got a bare 404](u402-datadogs-version-3-got-a-bare-404.md)
- [U403: Datadog's tags kept their case](u403-datadogs-tags-kept-their-case.md)
- [U500: when a label changed, a healthy pair's windows had the old series from one half and the new from the other](u500-a-changed-label-counts-twice-in-a-window.md)
- [U510: while both halves of a pair are overdue, its rate is the preferred half's alone](u510-both-halves-are-overdue-at-once.md)
- [U511: a pair's count is one short as its second half goes away](u511-a-count-is-short-as-the-second-half-goes.md)
- [U515: a pair whose `up` could not be read showed both sides of a changed label, as complete](u515-an-unreadable-up-left-no-mark.md)
- [V301: a series with its own value for a host's tag is renamed when the Agent stops adding that](v301-a-series-own-value-beside-the-agents.md)
- [V952: one short gap after a pause upset a pair's counts](v952-one-short-gap-after-a-pause.md)
- [V953: a sum doubles for one flush as an Agent begins to add other tags](v953-a-request-before-the-agents-sign.md)
- [V1200: a rule's long window stopped following a series whose points come late](v1200-kept-window-of-a-delayed-series.md)
- [V1201: a small panel could miss a host's new tags](v1201-small-panel-missed-new-tags.md)
- [W500: a slow series of one half is hidden until its next point](w500-a-slow-series-of-the-second-half.md)
- [W600: a flush that overtook the announcement of its tags doubled a sum](w600-a-flush-before-its-announcement.md)
- [W601: without `up`, a pair showed a series beside its successor](w601-a-pair-without-up-can-still-overlap.md)
- [W1100: `apply --prune` with a wrong folder emptied a tenant](w1100-a-wrong-folder-emptied-a-tenant.md)
- [W1101: `diff` and `starter agent` printed credentials](w1101-two-commands-printed-credentials.md)
- [W1102: a full budget failed the queries with a pattern on its label](w1102-a-full-budget-failed-queries-with-a-pattern.md)
- [W1103: the form for a receiver changed other routes](w1103-the-receivers-form-changed-other-routes.md)
- [W2100: without `up`, a stamped series of one scrape can overlap its successor **(open)**](w2100-a-stamped-series-of-one-scrape.md)
- [W2102: without the catalog, a late part of an unannounced flush doubles a sum](w2102-a-late-part-of-an-unannounced-flush.md)
- [W2150: a series that only a half's last scrape has seen is left out unmarked](w2150-a-series-of-a-halfs-last-scrape.md)
- [W2500: a panel over an HA pair is 17 times as slow once its tenant is resharded **(open)**](w2500-a-panel-of-a-resharded-pair-is-slow.md)
- [X14: an empty line after a small write's body lost the connection's next write](x14-empty-line-after-a-body.md)
- [X15: one unclosed quote in line protocol lost all the lines after it](x15-unclosed-quote.md)
- [Y8: an estimate invented a counter's reset](y8-estimate-invents-a-reset.md)
- [Y9: deltas of two streams that became one series were acknowledged, and only one counted **(open)**](y9-deltas-of-one-series.md)
- [Y350: a Collector's full batch of histograms gets 413 on a small node](y350-a-collectors-full-batch-of-histograms.md)
- [Y640: two versions of one OpenTelemetry library were acknowledged, and made one wrong counter](y640-two-versions-of-one-library.md)

## Checking the fixes

- [A65: a seed of the log's simulation takes no writes](a65-a-seed-that-takes-no-writes.md)
- [C8: the stall of `lagging-partition` sometimes missed every series that a rule reads](c8-a-stall-that-missed-the-rules.md)
- [C16: `recover-reset` asked nothing of the answers after its restore](c16-a-story-that-read-only-marked-answers.md)
- [C20: a test killed the catalog's only replica](c20-a-test-that-killed-the-catalogs-only-replica.md)
- [C21: a test slept two seconds for a saved catalog](c21-a-test-that-slept-for-a-saved-catalog.md)
- [C22: a test restored from the bucket before sealing had caught up](c22-a-test-that-restored-before-sealing-caught-up.md)
- [C23: a test emptied a folder that nodes were writing to](c23-a-test-emptied-a-folder-that-nodes-wrote-to.md)
- [C24: a test of restored pairs counted one point more if it was slow](c24-a-count-that-depended-on-the-tests-speed.md)
- [C25: the tests of the throttle hung on a leftover handshake](c25-a-leftover-handshake-in-the-line.md)
- [C26: a slow upload left a true gap in the points of a test's host](c26-a-slow-upload-left-a-true-gap.md)
- [C27: a test's stuck Prometheus freed itself after a minute](c27-prometheus-freed-itself.md)
- [C28: tests took a 503 for a refusal of their rules](c28-a-test-did-not-retry-its-rules.md)
- [C29: a test swapped a bucket under a call that was still running](c29-a-bucket-swapped-under-a-call.md)
- [C33: on a busy machine, the query editor offered no completion](c33-the-editor-completed-half-a-tree.md)
- [C34: on very slow disks, a rolling restart refuses writes **(open)**](c34-a-stop-on-slow-disks.md)
- [C47: a test took a ready node for one that is already listed as up](c47-ready-a-round-trip-before-up.md)
- [C48: the fault runs were starved on a busy host](c48-fault-runs-starved-on-a-busy-host.md)
- [C1130: a node that had just said that it was ready still closed connections](c1130-a-ready-node-closes-connections.md)
- [D57: a delta in a deleted one's place still got 400 if a snapshot had brought the deletion](d57-a-snapshot-hid-a-deletion-from-origins.md)
- [P16: the senders of a lone tenant page if they reach no node](p16-a-lone-tenant-that-reaches-nothing.md)
- [P22: an election in the catalog refused writes for longer than it lasted](p22-an-election-refused-writes.md)
- [P23: expired points were returned while the catalog did not answer](p23-expired-points-in-an-election.md)
- [P24: three nodes were `up` while the catalog was on one disk](p24-growth-left-the-catalog-for-last.md)
- [P25: deleting a tenant that never existed reported success at the end of an outage](p25-deleting-from-no-tenant-in-an-outage.md)
- [P26: a silence was dated by a clock that had yet to be compared, and muted nothing](p26-silence-dated-by-a-wrong-clock.md)
- [P27: three nodes were `up` while some partitions still needed the first](p27-up-before-the-growth-had-ended.md)
- [P28: an edit of a rule group that got 503 brought the group back after its deletion](p28-edit-after-503.md)
- [P29: revoking a token that never existed reported success](p29-revoking-no-token.md)
- [P30: a newcomer that had just been replaced was made a voter](p30-a-replaced-newcomer-was-promoted.md)
- [P31: `verify --items` failed a restore that rightly left out expired points](p31-verify-restored-points-that-expire.md)
- [P32: a pair's `rate` over a short range dips when one half takes over from the other](p32-a-pairs-rate-dips.md)
- [P33: the second checker failed a delta that was rightly refused just before a loss](p33-a-delta-just-before-a-loss.md)
- [P34: a list of rules was marked incomplete if the catalog was silent for over a second](p34-an-election-marks-a-list-of-rules.md)
- [P35: the story `grow` took a node for cut off that still had a relay](p35-an-isolated-node-had-a-relay.md)
- [P36: a quota owner that took over again trusted its old count, and granted series beyond `max_series`](p36-a-returning-quota-owner-trusts-an-old-count.md)
- [P37: `verify --delete` got a sender stuck on `max_series`, and did nothing about it](p37-verify-deleted-a-series-of-a-full-tenant.md)
- [P46: the waits of a marked list of rules added up to more than was promised](p46-the-waits-of-a-marked-list-added-up.md)
- [P47: a list of rules that began late in a short stall was marked](p47-a-list-late-in-a-stall.md)
- [P48: a marked list of rules took up to six seconds at a node without a replica](p48-a-late-list-at-a-node-without-a-replica.md)
- [P49: a list of alerts that only a minority had answered for said that it was complete](p49-a-list-from-a-minority-is-not-marked.md)
- [P50: a request with a bad point got 503 as a resharding settled](p50-a-settled-resharding-refuses-a-bad-request.md)
- [P60: lists of rules and alerts were marked for replicas that have no vote](p60-lists-count-replicas-without-a-vote.md)
- [P61: new replicas that had not caught up could confirm a list of alerts](p61-newcomers-confirm-a-list.md)
- [P62: a deposed leader and a former voter could confirm a list of alerts](p62-former-voters-confirm-a-list.md)
- [P64: during an upgrade, a deposed leader and a former voter could confirm a list](p64-an-earlier-leader-vouches-for-a-former-voter.md)
- [P65: during an upgrade, a deposed leader and two former voters could confirm a list](p65-former-voters-outnumber-the-silent.md)
- [P67: every list that only newcomers answered took four seconds to be marked](p67-a-list-from-newcomers-was-marked-late.md)
- [P68: a list waited four seconds for holders that had no replica](p68-a-list-waits-for-holders-without-a-replica.md)
- [P69: a replica that had not caught up since its start could confirm a list of alerts](p69-a-starting-replica-confirms-a-list.md)
- [P71: during an upgrade, a starting newcomer let a minority confirm a list](p71-a-starting-newcomer-is-not-counted-as-silent.md)
- [P72: during an upgrade, a replica of an earlier build let a minority confirm a list](p72-an-earlier-builds-answer-confirms-a-list.md)
- [P73: during an upgrade, a busy replica of an earlier build had a list marked needlessly](p73-a-busy-earlier-build-marks-a-list.md)
- [P77: a paused intake kept the others from creating a tenant's series](p77-a-paused-intake-keeps-the-room-for-new-series.md)
- [P78: a starting node passed for an earlier release, and its old batch reached a later tenant](p78-a-starting-node-passed-for-an-earlier-release.md)
- [P79: a late answer vouched for a starting node, and its old batch reached a later tenant](p79-a-late-answer-vouched-for-a-starting-node.md)
- [Q40: a pair's `rate` stretches a burst further than one server's when a half takes over](q40-a-pair-stretches-a-burst.md)
- [Q41: a delta that took the place of a deleted one got 400, though it counted](q41-a-delta-after-a-deletion-got-400.md)
- [Q45: a pair's `rate` could begin at a point that the merge had left out, and leap](q45-a-rate-began-at-a-point-that-was-left-out.md)
- [Q46: a pair with a wrong clock could show a burst too briefly, or never](q46-a-wrong-clock-hid-a-burst.md)
- [Q47: an expired point could lead a pair's `rate` in](q47-an-expired-point-led-a-rate-in.md)
- [Q48: a burst between two close scrapes of a pair was shown for less than an interval](q48-a-burst-between-two-close-scrapes.md)
- [Q49: a pair shows a burst for longer than one server when a half takes over **(open)**](q49-a-pair-shows-a-burst-for-longer.md)
- [Q50: a pair with a clock that is ahead could show a burst for longer than its window](q50-a-fast-clock-showed-a-burst-twice.md)
- [Q51: a pair can show a burst lower than one server when a half takes over](q51-a-pair-shows-a-burst-lower.md)
- [Q52: a fix of P32 put the ratio of two rates of a pair off](q52-a-bound-on-rates-put-ratios-off.md)
- [Q310: a short range can miss a burst as one half of a pair takes over](q310-a-short-range-misses-a-burst-at-a-takeover.md)
- [Q311: some subqueries of deltas were still wrong in silence](q311-subqueries-of-deltas-that-were-still-wrong.md)
- [Q312: missed scrapes looked like a target's own stamps](q312-missed-scrapes-looked-like-a-targets-stamps.md)
- [Q313: halves that scrape at nearly one moment can be joined though one is whole](q313-halves-that-scrape-at-nearly-one-moment.md)
- [Q514: a reset at a takeover gave a target's counters different edges](q514-a-reset-gives-counters-different-edges.md)
- [Q515: a rule can miss a burst as a late half catches up](q515-a-late-half-catches-up.md)
- [Q516: a wrong clock gave a small counter a false reset at a takeover](q516-a-second-reset-at-a-takeover.md)
- [Q517: a joined window dropped the last point before a reset](q517-a-cut-drops-the-point-before-a-reset.md)
- [T147: statements in the documents that are false](t147-false-statements-in-the-documents.md)
- [V1001: two fault runs had a stalled write on a crowded machine **(open)**](v1001-two-writes-stalled-in-a-crowded-ci.md)
