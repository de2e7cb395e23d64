package main

import (
	"fmt"
	"io"
	"text/tabwriter"

	"github.com/harborlight/tidemark/internal/server/worktime"
)

// stages divide the write path more finely than a node's own metric does. A stack counts for the first that it fits, so the
// inner stages come before their callers. A stage may also name a function that only an earlier release has.
func stages() []worktime.Kind {
	stage := func(name string, prefixes ...string) worktime.Kind {
		return worktime.Kind{Name: name, Prefixes: prefixes}
	}
	const own = "github.com/harborlight/tidemark/internal/"
	return []worktime.Kind{
		stage("Go's collector", "runtime.gcBgMarkWorker", "runtime.gcAssistAlloc", "runtime.bgsweep", "runtime.bgscavenge"),
		stage("Go's scheduler", "runtime.mcall", "runtime.mstart", "runtime.schedule"),
		stage("Surveying each request for sites", own+"heartbeat.(*Sender).senderOf"),
		stage("Counting running series", own+"shard.(*Shard).CountRunning"),
		stage("Heartbeats and watermarks", own+"heartbeat.", own+"watermark."),
		stage("Snapshots and sealing", own+"maintenance/", own+"compactor.", own+"shard.(*Shard).Capture", own+"partition.(*Replica).Capture",
			own+"multiraft/core.(*replica).takeSnapshot", own+"multiraft/snapshot."),
		stage("Rules", own+"ruler", own+"rules.", own+"notify", own+"pager", own+"partition/rulestate."),
		stage("Applying, three times", own+"partition.(*Replica).Apply"),
		stage("The leader's lookup", own+"intake/forward.(*AppendHandler)"),
		stage("Decoding and hashing", own+"intake/decode.", own+"intake.(*sorter)"),
		stage("Forwarding", own+"intake/forward.", own+"intake.(*Writer)"),
		stage("Dashboards, and scans shared with rules", own+"query", own+"api/promapi."),
		stage("Raft and its log", own+"multiraft"),
		stage("Calls between nodes", own+"rpc"),
		stage("Clients' sockets", "internal/poll.", "syscall.Syscall", "syscall.RawSyscall"),
		stage("HTTP and admission", own+"api", own+"intake", own+"convoy.", "net/http."),
	}
}

func printTable(out io.Writer, before, after measurement) error {
	table := tabwriter.NewWriter(out, 0, 0, 2, ' ', 0)
	row := func(name string, of func(measurement) float64) {
		ratio := "-"
		if of(before) > 0 {
			ratio = fmt.Sprintf("%.2f", of(after)/of(before))
		}
		fmt.Fprintf(table, "%s\t%.2f\t%.2f\t%s\n", name, of(before), of(after), ratio)
	}
	fmt.Fprintln(table, "Cores\told\tnew\tnew/old")
	for _, s := range append(stages(), worktime.Kind{Name: worktime.Other}) {
		row("  "+s.Name, func(m measurement) float64 { return m.Cores * m.shares[s.Name] })
	}
	row("All cores", func(m measurement) float64 { return m.Cores })
	row("Memory, GiB", func(m measurement) float64 { return m.GiB })
	row("Dashboard p99, ms", func(m measurement) float64 { return m.Latencies["queries"].P99 })
	row("Write p99, ms", func(m measurement) float64 { return m.Latencies["writes"].P99 })
	return table.Flush()
}
