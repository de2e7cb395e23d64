package datadir

import (
	"encoding/json"
	"io"
)

// barredVersion is the envelope's version on the identity of a disk on which no earlier release may start. The
// envelope is otherwise the same. Every earlier release reads the identity first, and refuses a version that it does
// not know.
const barredVersion = 22

// These are the barredVersion of releases 0.3.0, 0.4.0 and 0.5.0. A disk keeps one through later rolling upgrades.
const barredByV9, barredByV10, barredByV11 = 19, 20, 21

// BarOlderReleases makes the releases before this one refuse the folder, whatever its catalog says.
func (d Dir) BarOlderReleases() error {
	id, err := d.Identity()
	if err != nil {
		return err
	}
	return d.writeAs(barredVersion, identityFile, func(w io.Writer) error { return json.NewEncoder(w).Encode(id) })
}
