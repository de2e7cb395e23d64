// Package watermark derives, from one partition's log, the time before which no more of a tenant's data is known to
// be on its way. Rules are evaluated only up to that time, so that missing data never pages anybody.
//
// Every intake sends a heartbeat each second, and the partition's leader writes them to the log as a Tick. The
// partition's clock is the oldest heartbeat among the intakes that it knows. In good health every watermark is that
// clock less the tenant's lateness.
//
// That is not enough once a write has failed, because its sender will send the same points again, perhaps a minute
// later. So the State remembers the spans of time whose points may have been turned away, until their senders have had
// time to retry. There are three kinds:
//
//   - An intake reports a request that was refused or abandoned, has no answer yet, or was accepted late. The report
//     is a Hold, and what the State keeps of it is a trouble (trouble.go, retry.go).
//   - An intake is lost, or probes of the load balancer fail, so requests may have failed without a record. That is
//     a rough span, which holds every tenant for one retry horizon, or three at most (rough.go).
//   - A whole source falls silent (source.go), or series do so as a zone is lost (cutoff.go). Their senders may be late
//     or dead. That is a doubt (doubt.go), which lasts long, holds only those senders' series, and is shown as a Wait.
//
// After a leap of the date, each source holds its tenant until it has confirmed the leap (leap.go).
//
// An intake with thousands of tenants in trouble holds all tenants at once instead (crowds.go).
//
// The tenant's watermark stops at the earliest of these spans. The watermark of one series stops only where that
// series lacks a point within one. No gaps are stored: a reader takes the tenant's Outlook (outlook.go), and compares
// it with the series' timestamps (series.go). A trouble also says what is known of its sender, so that a host which
// dies while another's sender is stuck does not wait for it (identity.go).
//
// Invariants:
//   - A State is a function of the entries applied to it and of its Shard, which
//     is itself a function of the log. It reads no clock and does no I/O.
//   - Nothing new is ever placed below the watermark, so under unchanged settings
//     the watermark never goes back. The one exception is a clock found to have
//     run far ahead of every intake: see State.rewind.
//   - Whatever keeps the watermark back is named by Explain, and ends when the tenant is released. Only a request that
//     is seen to fail, a way that is shut, or a Wait can hold without end.
//   - A tick and an outlook cost nothing for failures that hold no more.
//
// docs/watermark.md states the promise, and docs/formats/watermark.md describes the bytes. Outlooks may be worked
// out differently in a new release, but all that Apply does is a format: replicas of two releases must agree on it.
package watermark
