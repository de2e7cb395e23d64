# For how long is a late page shown?

Date: 2027-01-08. Status: current.

**Problem.** Alertmanager drops an alert that resolves before its group's next turn. The dispatcher learnt that turn while it sent: a resolution waited for up to seven questions, and a second set of questions, with a mark in the log, tried to spare it that wait.
[W23](bugs/w23-a-long-group-interval-outside.md) still had four marked tests. Waiting let an alert outlast its silence, not waiting lost its page, and a new leader knew nothing.

**Invariant.** A late page is shown for its real length or for its destination's turn, whichever is shorter. The turn is the tenant's setting, or else the last that any leader has read. No send waits for a question.

| Option | Result |
|---|---|
| Ask while sending | Four marked tests failed. |
| Poll every tenant's Alertmanagers all the time | Not built. The answer is the whole configuration, and once a minute for 30,000 tenants is 500 of them a second. |
| Keep the turn in the catalog | Not built. Each change there is written and copied by every node, and pages must go on without it. |
| **Ask in the background about late pages only, and commit the answer in the partition** | Two of the four pass as they were, and one with the setting. The fourth is the limit. Every unmarked test passes unchanged. |

A late page costs two questions, as before: one as it is sent, and one 3 s before its turn is over, which shows a restart. A page on time costs none, and an Alertmanager with the default intervals costs no entry.
A status that fails is asked for every 4 s. After a hold of all 30,000 tenants that would be 7,500 questions a second, so a node spends five a second on it, and otherwise one a minute for each route.

## What we guessed wrong

- **That a hidden status is an answer.** The oracle's third history had a 404 in its first minute, as from a proxy during a deploy. Nobody asked again until the turn was over, and a page was shown for 17 minutes of the 41 that it needed. It is now asked for once a minute.
- **That an unknown turn can simply be the default.** Two older tests demand that a status which is back half a minute after the default turn still counts. So a page that was over before it was sent gets one more minute if nothing has answered.

Version 8 cannot commit a turn. There a new leader cuts no page short for a minute, unless it has an answer.

The oracle is `TestALatePageIsShownForItsLengthOrItsTurnWhateverBecomesOfTheStatus`, in `internal/ruler/notify`. It checks both sides to within 5 s. No real Alertmanager was run.

The oracle restarts no Alertmanager, which only older tests do. A turn is committed for each tenant and partition, and only once that has had a late page. The costs for 30,000 tenants are reasoned, and not measured.
