package workload

import "strconv"

// AppendJSON appends e as a JSON object. No generated name or value needs escaping.
func (w *Workload) AppendJSON(dst []byte, e *Event) []byte {
	dst = e.AppendID(append(dst, `{"id":"`...))
	dst = strconv.AppendInt(append(dst, `","time":`...), e.Time, 10)
	for i := range w.Fields {
		if f := &w.Fields[i]; e.Carries.Has(i) {
			dst = append(append(append(dst, `,"`...), f.Name...), `":`...)
			dst = f.AppendJSON(dst, e.Values[i])
		}
	}
	return append(dst, '}')
}

// AppendJSON appends one value.
func (f *Field) AppendJSON(dst []byte, value uint64) []byte {
	if f.Type != Key && f.Type != Enum {
		return f.AppendText(dst, value)
	}
	return append(f.AppendText(append(dst, '"'), value), '"')
}
