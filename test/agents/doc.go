// Package agents has real agents write to a cluster while its nodes are killed. They take minutes to build, so only
// "make check-agents" runs it.
package agents
