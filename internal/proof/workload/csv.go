package workload

import "strconv"

// CSVHeader names the columns of AppendCSV.
func (w *Workload) CSVHeader() string {
	header := "id,time"
	for i := range w.Fields {
		header += "," + w.Fields[i].Name
	}
	return header
}

// AppendCSV appends e as a row, without its line break. No generated value needs quotes.
func (w *Workload) AppendCSV(dst []byte, e *Event) []byte {
	dst = strconv.AppendInt(append(e.AppendID(dst), ','), e.Time, 10)
	for i := range w.Fields {
		dst = append(dst, ',')
		if e.Carries.Has(i) {
			dst = w.Fields[i].AppendText(dst, e.Values[i])
		}
	}
	return dst
}
