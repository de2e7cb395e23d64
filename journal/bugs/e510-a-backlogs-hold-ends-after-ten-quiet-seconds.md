# E510: a backlog's hold ends after ten quiet seconds

Area: Late data

Harm: False pages

Cause: Senders that fail unseen

**This bug is open.**

## Known issue

A backlog's hold ends once its sender makes no request for 10 s. The watermark then passes what has not come. A backlog that is cut off again keeps only its last three minutes. No test shows it yet.

## How it showed

An outside review of f5a61808 found it in the journal, the manual and the code.

- **Takes:** An ordinary fault
- **Promise:** B1, B13
- **Source:** V100, "What it costs"; `backlogHold` in `internal/heartbeat/tracker.go`
