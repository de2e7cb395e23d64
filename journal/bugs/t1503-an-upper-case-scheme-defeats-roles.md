# T1503: a scheme in upper case keeps a restore at the wrong role

Area: Storage, backups and imports

## How it showed

An outside test of the fixes found it, in 2 of 2 runs, and its control passed. With `https://`, the requests went on to an intake at once.

## The cause

The client compared a request's parsed URL with `--url` as it was typed. Parsing lowers the scheme and escapes the path, so the request seemed to be for another server. A path such as `/zürich` did the same.

## The fix

*URLs are compared in one spelling.* The router keeps the parsed one. Its check that a request never leaves TLS reads the same, which a comparison that only ignored case would have defeated. It costs nothing.

## The test

`TestARequestGoesOnToItsRoleAndKeepsTLSHoweverTheURLIsSpelled` in `internal/client`.
