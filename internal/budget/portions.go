package budget

// A Portion is the fraction of a node's memory that one use may have. The Portions are ceilings, and nothing is
// set aside for them, so they add up to more than the whole.
type Portion float64

const whole Portion = 1

// These are for work under way. Each is a Pool, which shrinks with what is free.
const (
	bodies        = whole / 8
	writes        = whole / 4
	proposals     = whole / 16
	queries       = whole / 4
	results       = whole / 64
	standing      = whole / 64
	windows       = whole / 32
	notifications = whole / 16
	retries       = whole / 32
)

// These uses keep their own accounts.
const (
	// Connections is for clients' connections, which also never take more than is free.
	Connections = whole / 3
	// Log is for the entries that are not durable yet, and again for the points that no snapshot has.
	Log = whole / 8
	// Store is for each of exemplars, descriptions of metrics, dashboards, and the pagers' alerts, silences and
	// notification logs.
	Store = whole / 16
	// RuleState is for the alerts that are pending or firing.
	RuleState = whole / 8
	// Selections is for the series that rules and dashboards select again and again.
	Selections = whole / 64
)

// Of returns the portion of so many bytes.
func (p Portion) Of(memory int64) int64 { return int64(float64(p) * float64(memory)) }

// ParsedRules returns the memory for rules. Every replica of the catalog judges a change by it, so it can change only
// with the cluster version, down to its rounding.
func ParsedRules(memory int64) int64 { return memory / 5 * 2 }

// Share returns the most that one tenant may hold of something of the given size, while the others hold so much. That is
// as much as it then leaves free. So one tenant gets half, two get a third each, and a newcomer always finds some.
func Share[N int | int64](size, others N) N { return (size - others) / 2 }
