# Pages that did not arrive, and files that were refused

Date: 2027-01-08. Status: current.

**Problem.** People tried Tidemark with the configurations that they already had. Four kinds of page never arrived, a chat service was called again at once though it had asked for 20 s, and three kinds of file that Prometheus or Alertmanager loads were refused.
Nearly every one was a defence of ours that had been drawn round a hostile case, and never tried with an ordinary one.

| What happened | The defence | Now |
|---|---|---|
| A team's routes by its own label `tenant` matched nothing, and one customer's alert inhibited another's | A shared Alertmanager must be able to trust that label | Only an outside Alertmanager has it replaced |
| A webhook that answered 308 was never paged | [A redirect to a login is no notification](bugs/n21-a-redirect-counts-as-notified.md) | Redirects that keep the body are followed |
| 256 alerts with 4 KiB of annotations got 413, and Prometheus dropped them | 1 MiB for a body, which may take 16 times that once decoded | The list is decoded and stored in parts |
| A mail about 5,000 alerts went to an address that was an error message | One sandbox for all of a message's templates | The templates are run again on 100 alerts |
| 50 error ratios with `[^/]+` were refused | A group had the patterns of one query | It has those of five, and each rule those of one |
| `templates: [/etc/alertmanager/*.tmpl]` was refused | The tenant may have forgotten its files | Refused only if a template is then undefined |
| `printf "*%.1f%%*"` expanded to an error | A star is a width that cannot be seen | `%%` is text, and a star counts as the largest integer among the arguments |

Looking for more of the kind found one: a template's pattern was weighed by its largest number, so `\d{1,3}:9100` counted as 1,000 repetitions. It now has the measure that queries use.

## The label

The one-line fix would have left alerts firing for six days after an upgrade. A pager knows an alert by its labels, so the resolution of one that had fired as `exported_tenant="gold"` would have named another alert.
A page already keeps the external labels that it was first sent with, so from cluster version 9 a mark among those says which way it was sent. A field of its own would have meant the same, in three more messages.
We did not keep `exported_tenant` beside `tenant`. It would have spared a step at the upgrade, and put a label that nobody wrote into every such page for good.

## Seeing the answer

Alertmanager's integrations hide their HTTP client. Its options give a dialer, which is below TLS, and only Slack and Webex pass `Retry-After` on.

| Option | Why not |
|---|---|
| Send again with all redirects on, if the error says 307 or 308 | A 308 that leads to a 302 to a login would count as taken. It does nothing for `Retry-After` |
| A proxy of our own inside the node | It would have to end TLS, and repeat every setting of `http_config` |
| **Find the client by reflection, and wrap its transport** | Chosen. It depends on two field names, so a test sends through every kind of integration, and fails for a kind that it does not know |

None of the others was built. The pause is kept in the leader's memory and not in the log, which needs no format: a new leader asks once more. It is for one group, since a templated URL may lead each group elsewhere, and for ten minutes at most.

## The large group

We thought of expanding each template in a sandbox of its own, which would decode the alerts some twenty times, and of predicting each template's size from a sample, which does not help when the alerts alone are too large.
Running all the templates again on fewer alerts handles both. The first 100 may share a label that the group does not, and an address could be made of it, so a 101st alert has only what all share.
Our first version then sent `[FIRING:101]` for 5,000 alerts, which is a wrong answer. So a template whose text is too short to be a list is run on the whole number, with that alert repeated. A body that both lists and counts still says 101, beside the annotation that has the true number.

## What is left

vmalert's fields of a single rule, `debug` and `update_entries_limit`, were at first still refused, and are now ignored. An outside Alertmanager's `Retry-After` is now honoured for a minute at most, but not for Tidemark's own notices or a post through another node.

## How it was attacked

- **Rule files.** We applied 33 to a real node: with byte order marks, UTF-16, anchors, empty entries and odd names, as Helm and kubectl print them, and with vmalert's fields. All that promtool takes were taken, and then showed no difference. Seven that promtool refuses were refused too. An empty `for` or `interval` is refused without its line.
- **Templates.** Of 19, 17 expanded as in promtool. One had a malformed format. The other matched against `[\pL\pN._-]{1,253}`, which is more work than a template may do.
- **Receivers.** A webhook and Slack followed 307 or 308. A loop and a 308 that led to a login both showed as failing. A webhook, Slack, Teams and Discord waited for `Retry-After`, the first also for a date. A fraction there is ignored. Groups of 3,000 alerts reached a webhook, Slack and PagerDuty, and both titles had the true count.
- **A forgotten template file** is still accepted if its pattern has no folder, as `*.tmpl` has none.
