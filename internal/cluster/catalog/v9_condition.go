package catalog

import "context"

// checkConditionOfV9 judges a change's IfMatch ahead of the log, and leaves it out, until the upgrade is finalized.
// The last release cannot read it. So two saves at the very same moment can both succeed until then.
func (c *Catalog) checkConditionOfV9(ctx context.Context, change *Change) error {
	if change.IfMatch == nil || !c.Versions().Current.WritesV9() {
		return nil
	}
	if err := c.Sync(ctx); err != nil {
		return err
	}
	if !read(c, func(s *state) bool { return s.meetsCondition(*change) }) {
		return ErrConflict
	}
	change.IfMatch = nil
	return nil
}
