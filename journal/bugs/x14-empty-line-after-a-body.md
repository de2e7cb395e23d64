# X14: an empty line after a small write's body lost the connection's next write

Area: Queries, the UI and the commands

## How it showed

A client ended a body with an extra CRLF. Its next write on that connection was not served.

## The cause

`net/http` ignores such a line after a POST, as RFC 9112 asks. The write loop did not recognise it, and handed it to a fresh `net/http` connection, which took it for a bad request.

## The fix

The loop discards CR and LF bytes while it waits for a request.

## The tests

`TestAnEmptyLineAfterABodyIsIgnored` in `internal/api/writeloop` is the first case. It failed without the fix.

## What it cost

Nothing.

## What failed first

Nothing.

## How it was attacked

By reading, a client that sends only empty lines gains nothing: the connection counts as idle, and its deadline is not renewed.

A second reader ran the first case again, and it passed. They tried nothing further.
