package tenant

// Deletions is what is kept for good of a tenant's deletions of series, from cluster version 10. It does not say what they
// selected, since that may be what somebody wanted gone.
type Deletions struct {
	// Steps rises before a deletion hides any point, and again once it has hidden all.
	Steps uint64 `json:"steps"`
	// Asked, from cluster version 12, counts those that have begun, but for the retention rules'. A retention that is removed or
	// lengthened counts as one.
	Asked uint64 `json:"asked,omitempty"`
	// Last is the ID of the latest to begin.
	Last uint64 `json:"last"`
	// Through is the latest window of which one may have deleted what rules had written.
	Through int64 `json:"through"`
	// Traces are kept from cluster version 12.
	Traces Traces `json:"traces,omitempty"`
}
