package catalog

// SetBucket records the address of the cluster's bucket, from cluster version 9. A node that has been given another
// may have a copy, and so seals nothing into it.
type SetBucket struct {
	URL string `json:"url"`
	// IfUnset keeps an address that is recorded already, since only an operator may change that.
	IfUnset bool `json:"if_unset,omitempty"`
}

func (s *state) setBucket(b SetBucket) {
	if s.Bucket == "" || !b.IfUnset {
		s.Bucket = b.URL
	}
}

// Bucket returns the address of the cluster's bucket, or "" if none is recorded.
func (c *Catalog) Bucket() string {
	return read(c, func(s *state) string { return s.Bucket })
}
