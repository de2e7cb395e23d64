# Random edits under holds, and the pager against Alertmanager

Date: 2027-01-02. Kind: record. Status: current.

The [alert simulation](alert-simulation.md) never really edits a rule, and has no join with `on`, no `limit` and no `query_offset`. Several bugs lived there. Two tests now cover that ground.

## With holds and without

A hold should change when a page is sent, and nothing else. `TestAHoldChangesOnlyWhenAPageIsSent`, in `internal/ruler`, plays each random history twice on three real schedulers, with Prometheus's engine. Only one of the two has stuck senders, outages and elections.
The pages, with their starts and ends, must be the same, and so must the points of the rules that are not edited. An alert compares the edited metric with the raw one in every window.

The tenant has seven or eight groups, with joins, a `limit`, a `query_offset` and a chain of recorders. The edits relabel, regroup and rename a recorder, split an alert into a recorder and a reader, and add alerts.

It found [W17](bugs/w17-a-moved-rule-leaves-its-old-series.md) in its first run. After that fix, 200 histories agreed. CI plays four, and `-histories` plays more.

`TestAHoldChangesNothingInWhenAnEditTakesEffect` came with the fix of [W19](bugs/w19-an-edit-reaches-back-into-a-hold.md). Its edits also change thresholds and intervals, and move the recorder to a running group, or delete it first. Both tests now compare the edited metric's points too. Their watermark and their storage are stand-ins.

## Against Alertmanager

`TestReceiversAreToldWhatAlertmanagerWouldTellThem`, in `internal/pager/plan`, gives the same random routes, alerts and silences to the planner and to Alertmanager's own dispatcher, inhibitor, silencer and notification log, in fake time.
Each notification must be the same to the millisecond. A small stage before Alertmanager's pipeline gives it two of [the differences that we intend](fine-print/pager.md#differences-from-alertmanager).

It found [W20](bugs/w20-a-muted-alert-does-not-page-anew.md). After that fix, 2,000 histories agreed. CI plays 40. Receivers never fail in it, and the configuration never changes.
