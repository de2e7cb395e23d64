package catalog

// SetBucket records the address of the cluster's bucket, from cluster version 9. A node that has been given another
// may have a copy, and so seals nothing into it.
type SetBucket struct {
	URL string `json:"url"`
	// IfUnset keeps an address that is recorded already, since only an operator may change that.
	IfUnset bool `json:"if_unset,omitempty"`
	// Identity, from cluster version 12, tells the bucket from a copy at the same address. It goes with IfUnset, and is kept
	// only for the recorded address. An operator's change clears it, so that the nodes record that of the bucket they now have.
	Identity string `json:"identity,omitempty"`
}

func (s *state) setBucket(b SetBucket) {
	if s.Bucket == "" || !b.IfUnset {
		s.Bucket, s.BucketIdentity = b.URL, ""
	}
	if s.BucketIdentity == "" && s.Bucket == b.URL {
		s.BucketIdentity = b.Identity
	}
}

// BucketIdentity returns that of the cluster's bucket, or "" if none is recorded.
func (c *Catalog) BucketIdentity() string {
	return read(c, func(s *state) string { return s.BucketIdentity })
}

// Bucket returns the address of the cluster's bucket, or "" if none is recorded.
func (c *Catalog) Bucket() string {
	return read(c, func(s *state) string { return s.Bucket })
}
