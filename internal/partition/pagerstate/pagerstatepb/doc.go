// Package pagerstatepb holds the messages of package pagerstate.
package pagerstatepb
