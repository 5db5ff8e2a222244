//go:build real

package e2e

import (
	"encoding/csv"
	"encoding/json"
	"fmt"
	"io/fs"
	"math/rand/v2"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/latelydb/lately"
	"github.com/latelydb/lately/internal/proof/servers"
	"github.com/latelydb/lately/internal/tools/dev"
)

// Each export has its name in its rows' keys, so all of them fit into one cluster. The sets make members of the other fields.
const exportsSchema = `
fields: {export: string, account: string, merchant: string, card: int, address: string, amount: decimal(2)}
entities:
  account:
    key: [export, account]
    objects:
      payments:  {sequence: {fields: [merchant, card, address, amount], limit: 2}, keep: 1d}
      profile:   {table: {fields: [merchant, card, address, amount]}}
      merchants: {distinct: {of: merchant}, keep: 1d, bucket: 1h}
      cards:     {distinct: {of: card}, keep: 1d, bucket: 1h}
      addresses: {distinct: {of: address}, keep: 1d, bucket: 1h}
checks:
  payment:
    last: {ask: account.payments, last: 1}
    got_account: {expr: event.account}
    got_merchant: {expr: event.merchant}
    got_card: {expr: event.card}
    got_address: {expr: event.address}
    got_amount: {expr: event.amount}
`

// exportedRow has a nil for a gap.
type exportedRow struct {
	ID       string  `json:"id"`
	Time     int64   `json:"time"`
	Account  int64   `json:"account"`
	Merchant *int64  `json:"merchant"`
	Card     *int64  `json:"card"`
	Address  *string `json:"address"`
	Amount   float64 `json:"amount"`
}

// cells returns the values that a client would have sent: those of the fields from merchant on.
func (r exportedRow) cells() []string {
	return []string{textOrGap(r.Merchant), textOrGap(r.Card), textOrGap(r.Address), strconv.FormatFloat(r.Amount, 'f', -1, 64)}
}

func textOrGap[T any](value *T) string {
	if value == nil {
		return ""
	}
	return fmt.Sprint(*value)
}

// exportedTable draws rows in which every column but the key has gaps, and every address occurs.
func exportedTable(firstCard int64, addresses []string) (rows []exportedRow) {
	random, start := rand.New(rand.NewPCG(1, 2)), time.Now().Add(-time.Hour).UnixMilli()
	for i := range 24 {
		row := exportedRow{
			ID: fmt.Sprint("e", i), Time: start + int64(i), Account: int64(4000 + 10*i), Amount: float64(random.IntN(200_000_000)) / 100,
			Merchant: new(1000 * (1 + random.Int64N(5))), Card: new(firstCard + random.Int64N(1000)), Address: &addresses[i%len(addresses)],
		}
		switch i {
		case 21:
			row.Merchant = nil
		case 22:
			row.Card = nil
		case 23:
			row.Address = nil
		}
		rows = append(rows, row)
	}
	return rows
}

var postgresExports = map[string]string{
	"csv":          "(SELECT * FROM payments) TO 'FILE' (FORMAT csv, HEADER)",
	"decimals-csv": "(SELECT export, id, time, account::numeric(20,2), merchant::numeric(20,2), card, address, amount FROM payments) TO 'FILE' (FORMAT csv, HEADER)",
	"text":         "(SELECT * FROM payments) TO 'FILE' (HEADER)",
	"text-bars":    "(SELECT * FROM payments) TO 'FILE' (HEADER, DELIMITER '|')",
}

func exportFromPostgres(t *testing.T, db *servers.Database, table string, rows []byte, dir string) {
	script := "DROP TABLE IF EXISTS payments; CREATE TABLE payments AS SELECT ''::text AS export, * FROM json_to_recordset($json$" + string(rows) + "$json$) " +
		"AS (id text, time bigint, account bigint, merchant bigint, card bigint, address text, amount numeric(12,2));\n"
	for way, copying := range postgresExports {
		name := table + "-postgres-" + way
		script += fmt.Sprintf("UPDATE payments SET export = '%s';\n\\copy %s\n", name, strings.Replace(copying, "FILE", filepath.Join(dir, name), 1))
	}
	db.SQL(t, script)
}

// unreadableExports has the cause for which an export is refused whatever the flags, by a pattern of its name.
var unreadableExports = map[string]string{
	`^long-pandas-floats`: "rounded",
	`^text-postgres-text`: "FORMAT csv",
	`-polars-int128$`:     "cast(polars.String)",
	`-duckdb-variant$`:    "::text",
}

// settlingFlag finds the advice that is true of these tables: their keys are numbers, and no value is a word for a null.
var settlingFlag = regexp.MustCompile(`--numeric \w+|--null-values \w+`)

// followAdvice runs a command, and adds the flags that it asks for. It returns what the command has said, if it is still refused.
func (c *cluster) followAdvice(args ...string) (refusal string) {
	for {
		out, err := c.command(args...).CombinedOutput()
		if err == nil {
			return ""
		}
		advice := strings.Replace(settlingFlag.FindString(string(out)), " ", "=", 1)
		if advice == "" || slices.Contains(args, advice) {
			return string(out)
		}
		args = append(args, advice)
	}
}

// One table, as each tool writes it, gives the same values in every command, or a refusal that names the cause.
func TestRealExportsAgree(t *testing.T) {
	t.Parallel()
	plain := []string{"1 Main St", "2 Rue de l'Église", "東京都 3-4"}
	tables := map[string][]exportedRow{
		"plain": exportedTable(4_000_000_000_000, plain),
		"long":  exportedTable(9_792_000_000_000_000, plain),
		"text":  exportedTable(4_000_000_000_000, []string{"1 Main St\nApt 2", "a\tb", `The "Mill", 5`, "a|b;c", "100%", "NAMIBIA"}),
	}
	dir, db := t.TempDir(), servers.StartPostgres(t, t).CreateDatabase(t, "exports")
	for name, rows := range tables {
		text, err := json.Marshal(rows)
		must(t, err)
		python := exec.CommandContext(t.Context(), filepath.Join(root, "bin/dataframes/bin/python"), "testdata/exports.py", writeFile(t, name+".json", string(text)), dir)
		if out, err := python.CombinedOutput(); err != nil {
			t.Fatalf("%v\n%s", err, out)
		}
		exportFromPostgres(t, db, name, text, dir)
	}
	exports, err := os.ReadDir(dir)
	must(t, err)
	c := start(t, dev.Options{Schema: []byte(exportsSchema), Nodes: 1, Shards: 1})
	for _, export := range exports {
		table, _, _ := strings.Cut(export.Name(), "-")
		t.Run(export.Name(), func(t *testing.T) {
			e := exportCase{cluster: &cluster{Cluster: c.Cluster, t: t, client: c.client}, name: export.Name(), rows: tables[table]}
			must(t, filepath.WalkDir(filepath.Join(dir, e.name), func(path string, entry fs.DirEntry, err error) error {
				if err == nil && !entry.IsDir() {
					e.files = append(e.files, path)
				}
				return err
			}))
			e.check()
		})
	}
}

type exportCase struct {
	*cluster
	name  string
	files []string
	rows  []exportedRow
}

func (e exportCase) check() {
	var cause string
	for pattern, words := range unreadableExports {
		if regexp.MustCompile(pattern).MatchString(e.name) {
			cause = words
		}
	}
	output := filepath.Join(e.t.TempDir(), "out.csv")
	for _, args := range [][]string{
		{"import"},
		{"load", "account.profile", "--ignore", "id,time"},
		{"replay", "--schema", writeFile(e.t, "schema.yaml", exportsSchema), "--check", "payment", "--output", output},
	} {
		if refusal := e.followAdvice(append(args, e.files...)...); (refusal == "") != (cause == "") || !strings.Contains(refusal, cause) {
			e.t.Fatalf("lately %s: want a refusal that says %q, or none if that is empty; got:\n%s", args[0], cause, refusal)
		}
	}
	if cause != "" {
		return
	}
	replayed := e.readReplay(output)
	for _, row := range e.rows {
		account := strconv.FormatInt(row.Account, 10)
		for command, got := range map[string][]string{"import": e.cellsOf(account, "payments"), "load": e.cellsOf(account, "profile"), "replay": replayed[account]} {
			if !slices.Equal(got, row.cells()) {
				e.t.Errorf("%s gives the account %s %q, want %q", command, account, got, row.cells())
			}
		}
	}
	e.checkErasure()
}

// checkErasure takes the export for a list of keys. That is CSV, and no flag undoes what was done to a key in it.
func (e exportCase) checkErasure() {
	var cause string
	switch {
	case strings.HasSuffix(e.name, "folders"):
		return
	case strings.HasSuffix(e.name, "parquet"):
		cause = "this is a Parquet file"
	case strings.HasSuffix(e.name, "json"):
		cause = "this is JSON"
	case strings.Contains(e.name, "floats"), strings.Contains(e.name, "decimals"):
		cause = "has been given decimals"
	}
	if cause != "" {
		e.refused(cause, "erase", "account", "--file", e.files[0])
		return
	}
	e.lately("erase", "account", "--file", e.files[0])
	for _, row := range e.rows {
		if got := e.cellsOf(strconv.FormatInt(row.Account, 10), "payments"); got != nil {
			e.t.Errorf("the erased account %d has %q", row.Account, got)
		}
	}
}

// cellsOf joins the values of all of an object's items.
func (e exportCase) cellsOf(account, object string) (cells []string) {
	for item := range ask(e.t, e.client, lately.Question{Entity: "account", KeyParts: []string{e.name, account}, Object: object}).Items.All() {
		for _, field := range []string{"merchant", "card", "address", "amount"} {
			cells = append(cells, item.Get(field).String())
		}
	}
	return cells
}

// readReplay returns each row's cells by its account.
func (e exportCase) readReplay(path string) map[string][]string {
	text, err := os.ReadFile(path)
	must(e.t, err)
	rows, err := csv.NewReader(strings.NewReader(string(text))).ReadAll()
	must(e.t, err)
	cells, account := map[string][]string{}, slices.Index(rows[0], "got_account")
	for _, row := range rows[1:] {
		amount, _ := strconv.ParseFloat(row[account+4], 64)
		cells[row[account]] = append(slices.Clone(row[account+1:account+4]), strconv.FormatFloat(amount, 'f', -1, 64))
	}
	return cells
}
