package pager

import "github.com/harborlight/tidemark/internal/partition/pagerstate"

// keepToV10 takes out of a record, which may be nil, what cluster version 10 does not have.
func keepToV10(record *pagerstate.Record) {
	if failure := record.GetFailure(); failure != nil {
		failure.ListedAt = 0
	}
}
