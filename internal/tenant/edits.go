package tenant

import (
	"fmt"
	"slices"
	"strings"
)

// An Item names one thing of a tenant's that a person can edit in the catalog.
type Item string

// PagerItem is the configuration of the tenant's pager.
const PagerItem Item = "the pager"

// SettingItem is one setting.
func SettingItem(name string) Item { return Item("setting " + name) }

// Setting returns the name of the setting that an item is, if it is one.
func (i Item) Setting() (name string, ok bool) { return strings.CutPrefix(string(i), "setting ") }

// GroupItem is one rule group. Either name may have any characters.
func GroupItem(namespace, name string) Item {
	return Item(fmt.Sprintf("rule group %q/%q", namespace, name))
}

// Group returns the names of the rule group that an item is, if it is one.
func (i Item) Group() (namespace, name string, ok bool) {
	_, err := fmt.Sscanf(string(i), "rule group %q/%q", &namespace, &name)
	return namespace, name, err == nil
}

// TokenItem is one token.
func TokenItem(id string) Item { return Item("token " + id) }

// Token returns the ID of the token that an item is, if it is one.
func (i Item) Token() (id string, ok bool) { return strings.CutPrefix(string(i), "token ") }

// DashboardItem is one dashboard. The catalog does not have it, and only notes its deletion.
func DashboardItem(id string) Item { return Item("dashboard " + id) }

// mostEditBytes bounds a tenant's Edits. That is room for some 3,000.
const mostEditBytes = 256 << 10

// An Edit says when a person last changed or deleted an item.
type Edit struct {
	// Item is empty in the one that stands for all those for which there was no room.
	Item Item  `json:"item,omitempty"`
	At   int64 `json:"at"`
}

func (e Edit) bytes() int { return len(e.Item) + 40 }

// Edits are a tenant's latest, the oldest first. By them two clusters that were cut apart tell what each has changed. They are immutable.
type Edits []Edit

// With returns the edits with some more.
func (all Edits) With(at int64, items ...Item) Edits {
	all = slices.DeleteFunc(slices.Clone(all), func(e Edit) bool { return slices.Contains(items, e.Item) })
	for _, item := range items {
		all = append(all, Edit{item, at})
	}
	for bytes := all.Bytes(); bytes > mostEditBytes && len(all) > 1; all = all[1:] {
		bytes -= all[0].bytes() + len(all[1].Item)
		all[1] = Edit{At: max(all[0].At, all[1].At)}
	}
	return all
}

// Bytes is about what they take in the catalog.
func (all Edits) Bytes() (bytes int) {
	for _, e := range all {
		bytes += e.bytes()
	}
	return bytes
}

// MayHave reports whether an item has been edited, or that is no longer known.
func (all Edits) MayHave(item Item) bool {
	return slices.ContainsFunc(all, func(e Edit) bool { return e.Item == item || e.Item == "" })
}

// HaveOverflowed reports whether some edits are no longer known by their items.
func (all Edits) HaveOverflowed() bool { return len(all) > 0 && all[0].Item == "" }
