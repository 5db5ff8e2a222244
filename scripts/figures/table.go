package main

import (
	"fmt"
	"path"
	"slices"
)

type table struct {
	name    string
	columns []column
	rows    []row
}

type column struct {
	title          string
	read           reader
	higherIsBetter bool
}

type row struct {
	name, label, target string
	command             string
	earlier             comparison
	once                bool // it takes too long to repeat
	columns             []column
}

// comparison says how an earlier build takes part in a row.
type comparison int

const (
	notCompared comparison = iota
	ownBench               // its own "lately bench", and so its own clients
	ownClients             // its programs and clients under benchmarks/interfaces
)

// newTable gives each row its full name, its full command, and the columns.
func newTable(name, commonFlags string, columns []column, rows ...row) table {
	for i, r := range rows {
		rows[i].name, rows[i].columns = name+"/"+r.name, columns
		if commonFlags != "" {
			rows[i].command += " " + commonFlags
		}
	}
	return table{name, columns, rows}
}

// selectRows returns the named rows and those of the named tables, or all if there are no names.
func selectRows(tables []table, names []string) ([]row, error) {
	var all, selected []row
	for _, t := range tables {
		all = append(all, t.rows...)
	}
	if len(names) == 0 {
		return all, nil
	}
	for _, name := range names {
		named := slices.DeleteFunc(slices.Clone(all), func(r row) bool { return r.name != name && path.Dir(r.name) != name })
		if len(named) == 0 {
			return nil, fmt.Errorf(`there is no table or row %q; "figures list" names them`, name)
		}
		selected = append(selected, named...)
	}
	return selected, nil
}
