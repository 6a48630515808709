package transfer

// Checker checks the bytes of one file against its Extents, wherever it is given a whole extent in order. The zero value is ready for use.
type Checker struct{ checker }

// Check takes some bytes of f. It checks nothing in a file that has no Extents.
func (c *Checker) Check(f *File, offset int64, data []byte) error {
	if f.Extents.Bytes == 0 {
		return nil
	}
	return c.add(f, f.Name, offset, data)
}
