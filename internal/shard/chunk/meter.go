package chunk

// bytesPerPoint allows for a point's time and value, for their buffers' growth, and for one copy.
const bytesPerPoint = 48

// LargeRead is the memory, in bytes, up to which reading a series needs no permission.
const LargeRead = 1 << 20

// A Meter adds up the memory that reading one series takes. A point may be stored in
// a few bits, so a small series on disk can be larger than a node once it is decoded.
type Meter struct {
	// Room, if set, is told each new total that is over LargeRead, and may forbid it.
	Room func(bytes int) error
	// Beside is added to what Room is told.
	Beside int
	bytes  int
}

// A Refusal is an error of a Meter's Room. It says nothing about the data.
type Refusal struct{ error }

func (r Refusal) Unwrap() error { return r.error }

// Add accounts for some points, and for other bytes. A nil Meter allows anything.
func (m *Meter) Add(points, bytes int) error {
	if m == nil {
		return nil
	}
	m.bytes += points*bytesPerPoint + bytes
	if m.bytes <= LargeRead || m.Room == nil {
		return nil
	}
	if err := m.Room(m.Beside + m.bytes); err != nil {
		return Refusal{err}
	}
	return nil
}
