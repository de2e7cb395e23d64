package cli

import (
	"fmt"
	"slices"
)

// pruning is what the flags allow to be deleted.
type pruning struct{ prune, force bool }

// A stock counts one kind of thing that --prune may delete.
type stock struct {
	noun               string
	inFolder, inTenant int
	// lost is how many of the tenant's the folder lacks.
	lost int
}

// guard keeps a wrong or half-built folder, or a wrong tenant, from emptying a tenant. A folder that has none of a kind
// says nothing about that kind, and one that lacks most of it is doubted.
func (c *invocation) guard(changes []change, s stock, p pruning) []change {
	if p.force {
		return changes
	}
	if s.inFolder == 0 {
		if s.inTenant > 0 && p.prune {
			fmt.Fprintf(c.log, "kept %s, since the folder has none at all; --prune --force deletes all\n", plural(s.inTenant, s.noun))
		}
		return nil
	}
	if first := slices.IndexFunc(changes, func(ch change) bool { return ch.Action == "delete" }); p.prune && 2*s.lost > s.inTenant {
		changes[first].doubt = fmt.Errorf("the folder lacks %d of the tenant's %s. Check the folder and the tenant; if both are right, "+
			"apply needs --force to delete so much", s.lost, plural(s.inTenant, s.noun))
	}
	return changes
}

// stockOfRules does not count a group as lost if it has only moved to another namespace.
func stockOfRules(files, running ruleSet) stock {
	s, texts := stock{noun: "rule group"}, map[string]bool{}
	for _, groups := range files {
		for _, text := range groups {
			s.inFolder++
			texts[text] = true
		}
	}
	for namespace, groups := range running {
		for name, text := range groups {
			if s.inTenant++; files[namespace][name] == "" && !texts[text] {
				s.lost++
			}
		}
	}
	return s
}
