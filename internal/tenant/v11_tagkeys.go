package tenant

// InV11 returns the keys without what cluster version 11 does not know.
func (k TagKeys) InV11() TagKeys { return TagKeys{OfHosts: k.OfHosts, Repeated: k.Repeated} }
