//go:build real

package servers

import (
	"net"
	"os"
	"os/exec"
	"os/user"
	"path/filepath"
	"strconv"
	"strings"
	"syscall"
	"testing"
)

// postgresPrograms is where Debian 12 installs them.
const postgresPrograms = "/usr/lib/postgresql/15/bin"

// Postgres is a PostgreSQL server with logical replication, and room for a slot for each test.
type Postgres struct {
	*Process
	port string
}

// StartPostgres starts one on an empty directory. It runs as the user postgres if the test runs as root, which PostgreSQL refuses.
func StartPostgres(t testing.TB, owner Owner) *Postgres {
	t.Helper()
	dir := tempDir(t, owner)
	_, port, err := net.SplitHostPort(freeAddr(t))
	must(t, err)
	credential := unprivileged(t, dir)
	command := func(program string, args ...string) *exec.Cmd {
		cmd := exec.Command(filepath.Join(postgresPrograms, program), args...)
		cmd.Dir, cmd.SysProcAttr = dir, &syscall.SysProcAttr{Credential: credential}
		return cmd
	}
	output(t, command("initdb", "--pgdata", "data", "--username", "postgres", "--auth", "trust", "--encoding", "UTF8", "--no-sync"))
	p := &Postgres{port: port, Process: &Process{
		command: func() *exec.Cmd {
			return command("postgres", "-D", "data", "-h", "127.0.0.1", "-p", port, "-k", "",
				"--wal_level=logical", "--max_replication_slots=50", "--max_wal_senders=50", "--fsync=off")
		},
		isReady: func() error { return command("pg_isready", "--host", "127.0.0.1", "--port", port).Run() },
		logPath: filepath.Join(dir, "log"),
	}}
	owner.Cleanup(func() { p.Stop(syscall.SIGQUIT) }) // which ends the server's children too
	p.Start(t)
	return p
}

// unprivileged gives a directory to the user postgres and returns that user, or returns nil unless this process is root's.
func unprivileged(t testing.TB, dir string) *syscall.Credential {
	t.Helper()
	if os.Geteuid() != 0 {
		return nil
	}
	account, err := user.Lookup("postgres")
	must(t, err)
	uid, err := strconv.Atoi(account.Uid)
	must(t, err)
	gid, err := strconv.Atoi(account.Gid)
	must(t, err)
	must(t, os.Chown(dir, uid, gid))
	return &syscall.Credential{Uid: uint32(uid), Gid: uint32(gid)}
}

// Database is one of a server's, so that tests can share the server.
type Database struct {
	Name   string
	server *Postgres
}

// CreateDatabase takes a name of lowercase letters, digits and underscores, since that also names its slot of replication.
func (p *Postgres) CreateDatabase(t testing.TB, name string) *Database {
	t.Helper()
	(&Database{Name: "postgres", server: p}).SQL(t, "CREATE DATABASE "+name)
	return &Database{Name: name, server: p}
}

// Psql returns a command that runs the statements on its standard input, and stops at the first error. It prints rows with no
// heading, and with "|" between their cells. A test that keeps the input open has a session, for transactions that overlap.
func (d *Database) Psql(t testing.TB) *exec.Cmd {
	return exec.CommandContext(t.Context(), filepath.Join(postgresPrograms, "psql"), "--no-psqlrc", "--quiet", "--no-align", "--tuples-only",
		"--set", "ON_ERROR_STOP=1", "--host", "127.0.0.1", "--port", d.server.port, "--username", "postgres", d.Name)
}

// Env returns the variables by which psql finds the database.
func (d *Database) Env() []string {
	return []string{"PGHOST=127.0.0.1", "PGPORT=" + d.server.port, "PGUSER=postgres", "PGDATABASE=" + d.Name}
}

// SQL runs statements through Psql, and returns what they print.
func (d *Database) SQL(t testing.TB, statements string) string {
	t.Helper()
	cmd := d.Psql(t)
	cmd.Stdin = strings.NewReader(statements)
	return strings.TrimSuffix(output(t, cmd), "\n")
}
