// Package corepb holds the messages with which one node copies a snapshot from another.
// The code is generated from core.proto by "make proto".
package corepb
