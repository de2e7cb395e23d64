# A37: a notification comes twice at a change of leader

Area: Rules and the pager

**This bug is open.**

## Known issue

A notification can come twice at a change of leader. Tidemark's own alerts can then resolve and fire again.

## How it showed

A review of the documents, the journal and the marked tests of 1a1dfa2e found it. Nothing was run.

The reviewer's opinion: No fix for the first.

## Two histories

A leader records that a notification is due, begins to send it, and dies.

1. The request never left the machine. The next leader must send it, or the page is lost.
2. The receiver took it, and the leader died before it could record the answer. The next leader must not send it.

The log is the same in both, and a webhook or a mail server cannot be asked what it has had. We choose the page that comes twice.

That argument is only for the repeated notification. None has been made for Tidemark's own alerts, and no run has shown that half.

## The marked test

`TestANotificationThatArrivedAsItsLeaderDiedIsNotRepeated`, in `test/cluster`.

## The second reader's verdict

An outside test of the fixes to teams' controls read the two histories. Agreed for the repeated notification: the log is the same, and the receiver cannot be asked. It does not cover Tidemark's own alerts, as the page says.
