# Pages that are held up, and a second reading of the pager

Date: 2027-01-01. Kind: record. Status: current.

## One alert that is never taken

**An outside Alertmanager.** A 5xx or a closed connection says nothing of its cause, so one alert that a proxy always hangs up on looked like an outage, and its tenant's later pages waited for good.

- **Halving at every failure, with the usual backoff,** adds no requests. But the realistic case is one rule with 300 such alerts, and an alert beside them would wait 25 minutes at 5 s a try. It also can't know when to leave out annotations.
- **Chosen: a control.** After each such failure the dispatcher posts an empty list. If that is taken four times in a row, the failures count as refusals, and [the code for those](taking-stock.md#bugs-that-the-reading-found) does the rest.
  In the test, an alert beside 300 bad ones arrives within 3 s. An outage costs two requests a try where it cost one. An Alertmanager that fails half of all requests at random gets an alert without its annotations once in 256 times, and has them a minute later.

**A pager's receiver** has no harmless request, since whatever it takes pages someone. So the control is itself a page: one alert that stands in for the group. If that is refused too, the fault is not in the alerts, and the attempt ends after three requests.
We rejected sending parts across attempts, which needs state in the log and 30 s for each step. We also rejected the stand-in alone, which tells a person enough but a webhook nothing.

## What a second reader found

Nobody but their author had read `pager/receiver`, `pager/amconfig`, `pager/match` and `api/conntrack`. Each row was reproduced, and has a test that failed first.

| What a tenant or a stranger could do | Measured | What changed |
|---|---|---|
| Send an unread body in TLS records of one byte, without a token | 12 connections held a heartbeat for 6.5 s on two processors; now 0.1 s | A round waits for no connection that has read 48 KiB in it |
| Put YAML aliases in Jira's `fields`, which are read only after a first request, and so were never rehearsed | 180 MB of JSON from 200 aliases, in the node | The child rehearses them as a webhook's payload |
| Give a webhook a long list as a payload, without any template | 54 MB for an attempt that was charged 67 kB | Each integration is rehearsed when it is posted, and may take 1 MiB |
| Have a receiver answer with 250 kB of short headers | 3.9 MB held for an attempt that was charged 125 kB | An answer is charged as it is read, and HTTP/2 is off |
| Group by a label of 60 kB on 250 routes | 525 MB for 8 alerts, in each plan and each listing | A group keeps no copy of its labels |
| Make silences of thousands of plain matchers | 112 bytes each, counted as about 6 | They count for their memory |
| Give OAuth2 an RSA key of 45,000 bits | 28 s of one processor for each attempt, past its timeout | Keys have 4,096 bits at most |
| Use long lists of plain matchers, of `equal`, or of one time interval | No pause in all of a list, with each item searching all of an alert's labels | Each item can pause, and an interval counts once |
| Change the template file that a URL's host comes from, and keep `<secret>` | The password went to the new host | That is refused |
| Read an answer in `tidemark pager`, from Slack, Telegram, WeChat or Rocket.Chat | | Only a status, or one of Slack's error words, is shown |

An honest tenant could meet one: the YAML encoder added a line break to folded text with an indented line, at each `pager apply`.
We found no way to a private address or a file, and no integration that changes the settings which its attempts share.

## A record's list

Each record lists the alerts that its integration has been told of, so 256 integrations took seven times the memory of the alerts. Refusing alerts by the configuration's reach would not do, since a tenant can change that after they are in.
So the plan bounds it: all alerts together reach 4,096 integrations and 32 for each, and the newest leave out their last routes. Every alert still pages, and the bound does not depend on neighbours.
For 1,000 alerts and 256 integrations, the lists fell from 2,048 kB to 289, beside 320 kB of alerts. A record's own error texts can still make it four times the 400 bytes that are set aside for it.

## Tidemark's own alerts

Three pieces of code each raised, repeated and resolved one such alert, and each had its own gaps. One never retried a resolution, and only one let followers remember the alert. Their lifetimes of 5 and 10 minutes were short so as to cover those gaps,
and so any longer outage resolved the alerts while they were true. `ruler/announce` now does it for all three. A source only lists what fires, and says whether this node is blind to it, a witness or the speaker.
Since a resolution is now nearly certain to be sent, the lifetime is an hour.

- **Keeping them in the rule state** would end the lapses. But the alert about delays must go out without a log, so that would be a second mechanism again.
- **Letting followers repeat when there is no leader** would cover a lost majority of any length. But one that is cut off would page again for what the leader has resolved.
- **Six hours, as for rules,** is over Alertmanager's usual `repeat_interval`, so an alert that all nodes have forgotten would page again.

A node that is only cut off still gives its alert 10 minutes. The usual cure is to restart it, and no other node knows of that alert.
We suspected that a new leader resolves `TidemarkRuleSetAside` while it counts a rule's failures anew. A test showed that it does not.

## A notification that comes twice

A node that dies between a receiver's answer and its record leaves nobody who knows the outcome, so only the receiver can drop the repeat. Webhooks and mails now carry an ID that follows from the log, and so is the same under the next leader.
It changes after each recorded failure. That lets a repeat after a timeout through, but a server that stores its answer to a key would otherwise give the same error for ever, and the page would be lost.
Having a new leader ask the old one what it has under way would help only when that node lives on, and only with receivers that take over a second. We did not build it.

## Two that we left

**A flood of handshakes from an address that tenants use** still makes `absent` alerts wait. If a flood can keep an agent out, that agent and a dead one look the same, so a node can only hold or risk a false page.
A design must therefore tell an agent's connection from a stranger's before the signature, or bound who can have been kept out. We looked at these, and built none.

| Idea | Why not |
|---|---|
| Serve resumed sessions first | Go's TLS client resumes none unless it is given a cache, and a restarted agent has none |
| Hold only the tenants that have lost a connection | It may have been another node's. And a host that dies loses its connection too, so real pages would still wait |
| Hold only the tenants that were seen at the address | A load balancer can bring any tenant's agent to this node for the first time. The flood also fills the accept queue for all other addresses |
| Date the heartbeat back by the handshakes' wait, and hold nothing | That delays every alert by the wait, and a few times as many connections bring the hold back |
| Drop a first message that has been seen before | It would beat our test, and no attacker who changes one byte |
| Read the PROXY protocol | This works behind a load balancer, where the stranger then has an address of its own. It is a new setting and a new parser before authentication, and ending TLS at that balancer does as much |

**A late tenant's pager still has only an eighth of an equal share.** If room is never taken back, the k-th tenant's floor of a share adds up to the logarithm of their number: seven times the memory for a thousand. So an eighth is about the most that is safe.
A whole share needs eviction. That would drop alerts that were acknowledged and had paged, whose incidents nobody would then close, and hostile neighbours could bring it on an honest tenant in a storm.
A refusal is at least told to the sender, and pages as `TidemarkPagerFull`.
