// Package logs tests the replicated log by deterministic simulation. It consists
// of tests only.
//
// A seed decides everything: the cluster's size and limits, the workload, every
// delay, and the faults. The nodes are production code (packages core, wal,
// snapshot and quorum, feeding watermark and rulestate) on a simulated clock,
// network and disk. A run alternates between spells of faults and of calm.
// Safety is checked at every step, and in each calm the cluster must heal.
package logs
