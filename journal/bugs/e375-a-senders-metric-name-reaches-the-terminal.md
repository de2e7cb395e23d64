# E375: a sender's metric name reaches the reader's terminal with its control characters

Area: Tenants, strangers and overload

## How it showed

An outside test of f5a61808 found it, on the unchanged programs.

- **Kind** other (users' text is not kept as text)
- **Takes** plain use: a `write` token, and a tenant that rejects series.
- **Promise** The manual has no sentence for it. The commands' tables replace control characters, so the intent is plain. A `write` token allows "Sending samples" (docs/security.md).
- **Shown** 4 of 4 runs. Control, with a plain name: 0 of 2.

A sender writes a metric whose name has `ESC [2J`, a colour code and a line break, and meets `max_series_per_metric`. The name is now in the `rejected:` warning of each query without a metric name. `tidemark query` prints that raw, so it clears the screen of the team or the administrator, and can forge lines.

A block's `reason` in an error, and a group's name in `apply`'s "kept ..." line, are printed raw too.

Fifteen other commands replaced those characters in their tables. Most of them passed U+202E, which reverses the text after it.

## The cause

Sure. Only the `table` of internal/cli cleans its cells. Warnings, errors and notes go to `c.log` as they are. `Rejection.metrics` (tenant/rejections.go) joins the names unquoted.

## The same mistake elsewhere

Every `attention` and `fmt.Fprintf(c.log, ...)` with text from the cluster. Wrap the command's error stream in one writer that replaces control and format characters.

## The fix

The commands' error stream passes every line through `oneLine`, as their tables do. That now also replaces the characters that reverse text. Later lines of a message are indented, so that none can pass for a message of its own.

## The test

`TestOthersTextCannotSteerTheTerminal`.
