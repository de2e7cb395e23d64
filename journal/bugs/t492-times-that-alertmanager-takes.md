# T492: the pager refuses alerts and silences whose times Alertmanager takes

Area: Rules and the pager

An outside test of scripts that post alerts found it. A time without a zone got 400, as did `+0000`, a space for the `T`, a time without seconds and an empty `endsAt`.

## The cause

The pager decoded times as Go does, and Alertmanager with a library that takes more forms.

The rule that was broken: **what Alertmanager takes, we take, and with the same result.**

## The fix

`pagerapi.Time` is decoded by that library, `go-openapi/strfmt`. It costs one more dependency.

## The test

`TestATimeIsReadAsAlertmanagerReadsIt` in `internal/api/pagerapi`.
